# A test of pushes failed once under the race detector

**Found by** a run of CI on a busy machine. No log of it was kept.

**Showed as** one failure, probably of `TestAnIdleLinkBringsANewSegmentUnasked`. It did not repeat in 120 runs under `-race` at a load of 200.

**Cause.** One way to fail was found by reading, and shown by making the leader resign in the middle. The test waited for the site's count of received bytes to reach the sum of all its backups.
That count lives in the leader's memory and starts again with each term, so any election failed the test. That this was the failure seen is a guess.

**Fix.** The test waits until a node has staged the offered segment. What it asserts is unchanged: a snapshot arrives without a request, and a lost push is asked for.

**Cost.** None.
