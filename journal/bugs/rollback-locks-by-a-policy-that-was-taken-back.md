# A rolled-back site locked backups by a lock that had been taken back

**Found by** a model that wrote none of the code, trying to break [the fix before](rollback-locks-backups-made-without-a-lock.md).

**Showed as** two backups that were locked for seven years after a plain rollback, one of them from the trash.

**Cause.** That fix read only the records, and a replay may bring a commit before the record, made apart from it, that took the lock back.

**Fix.** A replay owes the lesser of two locks: by the records so far, and by the summary.

**Test.** `TestAReplayLocksNothingByALockThatALostRecordHadTakenBack`.

**Cost.** None.
