# A rolled-back site locked backups that were made after the policy had lost its lock

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** another site's unlocked backups that were locked for seven years, and a forgotten one that was listed again. An operator had taken the lock off once more at the rolled-back site, during a cut.

**Cause.** The change that first took the lock off excuses those backups. A summary had replaced it early by a later change, so the replay did not see it.

**Fix.** [The same as for the longest lock](rollback-relocks-under-a-raised-longest-lock.md). It replaces the rule that passed over early policies.

**Test.** `TestAReplayLocksNothingThatWasMadeAfterThePolicyHadLostItsLock`.

**Cost.** None.
