# Deletes at several nodes at once took the room to restart

**Found by** a model that wrote none of the code, before any release had the bug.

**Showed as** a site whose disks other files had filled, and whose three nodes each confirmed a large batch of deletes at the same moment. After a restart they could write no new copy of the state, without which a site confirms no change.

**Cause.** A delete takes room twice: in the copy, and in the base that a restart writes. The gate counted a batch once for each node, which was enough only while the others were idle.

**Fix.** Each node reports the deletes that it has under way, and the gate counts their sum three times. A batch by itself needs as much room as before at three nodes, and less at more.
Counting a batch twice for each node was not built, since the least reserve would then take no batch of 1,000.

**Test.** `TestASiteOnBrimfulDisksCanRestartAfterEachNodeHasTakenItsLargestBatchOfDeletes`.

**Cost.** Batches that arrive together can all get 503, although one of them would fit.

**Later.** The gate asked only once the nodes' reports said that the site was full, so deletes in the second after the disks had filled were not counted. It now asks the nodes first if its own disks are full, or the deletes are many (`TestDeletesAreCountedFromTheMomentThatTheDisksFill`). That costs each delete a look at the node's free space.
