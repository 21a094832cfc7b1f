# Forgetting a stopped job's newest snapshots again and again freed all but its first

**Found by** a model that wrote none of the code.

**Showed as** only night 0 of 29 being left, after four forgets of the newest seven, two weeks apart. It took no recovery kit.

**Cause.** The trash gave up the last of a branch for a listed snapshot within a week. That one was then the last, and could go in the same way. The last ones of two branches also went for each other in turn, even after a single forget.

**Fix.** A job's newest snapshot always stays. An ancestor stands in for the last of a branch only if a later listed backup builds on it.

**Test.** `TestForgettingAStoppedJobBitByBitLeavesItsFloor`. `TestAForgottenNewestSnapshotGoesOnceItsJobGoesOn` checks that a running job keeps no more than before.

**Cost.** A forgotten newest snapshot stays in the trash until its job's next backup, or for a year. `TestBackupsThatAreEachForgottenLeaveOneAWeek` now expects that one too.
