# A site that caught up locked the snapshots from before a policy

**Found by** a model that wrote none of the code, testing retention.

**Showed as** a whole backlog locked for seven years, and a forgotten snapshot listed again.

**Cause.** The site read the policies after a whole batch of records, and so saw one that came later in it.

**Fix.** The lock is decided as each commit is applied.

**Test.** `TestAPolicyLocksByWhatHeldWhenTheSnapshotWasMade`.

**Cost.** None. The rule begins with format 5.
