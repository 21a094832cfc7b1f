# A rebuilt site let backups escape a locking policy

**Found by** a model that wrote none of the code, on real processes.

**Showed as** two backups without their locks. One was made at an empty site that was cut off and had a slow clock, under a policy of release 0.5. The other awaited its lock's record while a third site was away, and the rebuilt site showed no lock on it and would forget it.

**Cause.** The old policy still went by dates. And every expiry that arrived before the record counted as made apart from the policy.

**Fix.** Both now go by what the site had acknowledged. [Which backups a locking policy covers](../policy-locks.md) has the argument.

**Test.** `TestAPolicyOfRelease5GoesByNoDatesOnceAllSitesAreUpgraded` and `TestALockThatAwaitsItsRecordWinsOverAForgetAtARebuiltSite`.

**Cost.** Each acknowledgement reads the policies once.
