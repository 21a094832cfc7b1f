# A slow clock let a backup escape a locking policy

A model that wrote none of the code found it.

- **How it showed.** A backup at a cut-off site whose clock was two hours slow stayed forgotten.
- **Cause.** The dates of two clocks decided whether the lock brought it back.
- **Fix.** From format 7 on, the lock brings back whatever the policy covers. See [policy-locks.md](../policy-locks.md).
- **Test.** `TestASlowClockEscapesNoLockingPolicy` and `TestLockingPoliciesAgainstAModel`, which had demanded the old rule.
- **Cost.** A snapshot that a cut-off site forgot before the policy was set comes back too, which undoes [an earlier fix](locking-policy-brings-back-older-forgotten.md). The two cases leave the same records if the slow clock is put right before the sites meet, so one had to yield, and this one loses no data. [Running times](../policy-locks.md#running-times-as-proof) have since told most of the cases apart.
