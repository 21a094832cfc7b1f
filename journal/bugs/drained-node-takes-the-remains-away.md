# A drained node took the last shards of a lost snapshot away

**Found by** a model that wrote none of the code.

**How it showed.** After `disk accept-loss`, `node drain` called a node empty that had the remains of lost packs. Once it was removed, a disk that returned could not make them whole.

**Cause.** `Needing` counted only the packs in the table's groups.

**Fix.** It counts the remains too.

**Test.** `TestANodeIsNotDrainedWhileItHasTheRemainsOfALostPack`.

**Cost.** Such a drain ends only when the snapshots are whole again or forgotten.
