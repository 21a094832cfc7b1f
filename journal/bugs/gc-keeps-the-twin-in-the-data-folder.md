# Collection kept the copy of a chunk that was still in the data folders

**Found by** A model that wrote none of the code.

**Showed as** A backup from after `disk add` was lost with the data folders, if hosts had once stored its chunks twice and a `gc` had run.

**Cause** [The gate](backup-after-disk-add-needs-the-data-folders.md) moved one copy to the disks. Collection dropped that as a duplicate, and kept the older one.

**Fix** The proof that a pack may be dropped moves its replacements to the disks, by the gate's rule.

**Test** `TestCollectionLeavesOnTheDisksAChunkThatHasATwinInTheDataFolders`.

**Cost** The duplicate stays if the disks have no room for its twin. At first [`gc` then failed](gc-fails-beside-small-first-disks.md).
