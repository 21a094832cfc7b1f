# A slow clock let a cut-off site's backups escape a locking policy

**Found by** reading the code.

**Showed as** an unlocked backup, made two seconds after `policy set --lock 30d` at another site. Its site was cut off, and ten minutes behind.

**Cause.** The two sites' dates decided which came first.

**Fix.** [A policy covers whatever was made apart from its start](../policy-locks.md).

**Test.** `TestASlowClockEscapesNoLockingPolicy` and `TestLockingPoliciesAgainstAModel`.

**Cost.** A policy also locks earlier backups that had not reached its site.
