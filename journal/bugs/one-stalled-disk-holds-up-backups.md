# One node's stalled new disk held up backups

**Found by** A model that wrote none of the code.

**Showed as** A backup took 30 s, although the other nodes' disks gave it a spare.

**Cause** [The gate](backup-after-disk-add-needs-the-data-folders.md) gave up on the last node to move its shards only if it had asked several.

**Fix** It does so for a single node too, after 3 s at least.

**Test** `TestACommitGoesOnWithoutTheLastNodeToMoveItsShardsIfThatStalls`.

**Cost** That node then counts as very slow, and so as one of the two whose disks may be lost.
