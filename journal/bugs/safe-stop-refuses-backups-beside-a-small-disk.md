# Beside one small new disk, stopping a node made backups fail

**Found by** A model that wrote none of the code.

**Showed as** `status` called it safe to stop a node. A repeated backup then exited 1, since another node's first disk had no room.

**Cause** [The gate](backup-after-disk-add-needs-the-data-folders.md) wanted a spare on the disks whenever a node could not move its shards, and the stopped node had that spare.

**Fix** As in settling, a node that is down may take up the spare. Two that can't move their shards may not.

**Test** `TestANodeMayStopBesideOneWhoseNewDiskIsTooSmall`.

**Cost** Those two nodes are then the two whose disks may be lost.
