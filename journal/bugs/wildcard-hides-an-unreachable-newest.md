# `restore-hosts` called an older night `restored` although it knew of a newer one

**Found by** a model that wrote none of the code.

**Showed as** exit 0 with night 2, while night 3 was at a dead site.

**Cause.** Nights 1 and 3 had the same matches. That job fell back to night 1, and was dropped for night 2 together with what it had missed.

**Fix.** It hands that on.

**Test.** `TestADroppedMatchHandsOnTheNewerSnapshotThatItMissed`.

**Cost.** None.
