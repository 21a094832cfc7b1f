# A backup that could not be compared counted as good

**Found by** a model that wrote none of the code, testing retention.

**Showed as** an encrypted host with no finding but `siblings`, long after both sites had both snapshots.

**Cause.** "Could not read" was a final verdict without a flaw.

**Fix.** Such a verdict is pending, and any site that has both snapshots [reopens](../reopened-verdicts.md) it.

**Test.** `TestWhatCouldNotBeComparedIsPendingUntilItIs`, and `TestWhatIsKept`.

**Cost.** Each site's leader reads a dataset's catalog entries when they change.
