# A test took a snapshot that was freed already for one that had not expired

**Found by** CI.

**Showed as** `TestASiteThatFillsDuringItsRebuildAppliesThePolicies` failing in 4 of 384 runs on crowded cores.

**Cause.** The test was wrong. Its sites have no trash period, so on a slow machine they had freed the expired snapshots before it looked. The entry of an unknown snapshot does not say that it has expired.

**Fix.** A snapshot that the site no longer knows counts as expired. The newest must still be known and live.

**Test.** The test itself.

**Cost.** None.
