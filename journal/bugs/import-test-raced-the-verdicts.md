# `TestHistoryIsImportedAfterNewerBackupsInAnyOrder` failed by chance

**Found by** CI, on a busy machine.

**Showed as** a policy that expired nothing.

**Cause.** An import that comes out of order outdates verdicts, and the job's snapshots stay until the leader's next review has reopened them. `policy apply` waits only for verdicts that are open.

**Fix.** The test waits for the verdicts before its one `policy apply`, and demands the same.

**Test.** The test itself. With the reviews 20 s apart, its old form failed in that way and its new form passed.

**Cost.** None.
