# `TestHistoryIsImportedAfterNewerBackupsInAnyOrder` failed by chance

**Found by** CI, on a busy machine.

**Showed as** a policy that expired nothing.

**Cause.** Probably pending verdicts, which come after the commit and keep a job's snapshots meanwhile. I did not reproduce it.

**Fix.** The test waits for the verdicts before its one `policy apply`, and demands the same. No second model has read that.

**Test.** The test itself.

**Cost.** None.
