# A lock that was taken off again after a rollback locked older backups

**Found by** a model that wrote none of the code, trying to break [the fix before](rollback-locks-by-a-policy-that-was-taken-back.md).

**Showed as** backups that were locked for seven years, one of them from the trash. The operator had edited the policy at the rolled-back site while that was cut off.

**Cause.** The new change says that the lock lasted until now, since the site has forgotten the change that ended it. This was the fourth bug from judging commits a second time, with less knowledge than the site once had.

**Fix.** A replay owes no lock for a snapshot that the site's lost log had listed. One that it had only heard of was still judged again by dates. From format 6 on, [no date decides](../policy-locks.md): a backup that was made apart from a lock is locked, with or without a rollback, and one that knew of its end is not.

**Test.** `TestAReplayLocksNothingThatTheSiteHadJudgedBeforeItsRollback`. For format 6, `TestAReplayLocksNoBackupThatCameAfterThePolicyOrHadItsLockCut`.

**Cost.** One read for each snapshot that a lost log lists.
