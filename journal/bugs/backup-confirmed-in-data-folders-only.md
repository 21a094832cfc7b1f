# Nodes whose added disks were full confirmed backups into their data folders

**Found by:** A model that wrote none of the code.

**Showed as:** The site stayed healthy. After the loss of all data folders, 4 of 8 confirmed backups did not come back from the disks.

**Cause:** [An earlier fix](added-disks-do-not-bring-backups-back.md) let `shards/` in the data folder take what the disks had no room for.

**Fix:** Once a node has a disk, that folder takes nothing, so the node is full when its disks are. Its old shards move only if that leaves a tenth of the disks free, so that a small disk is not filled with them. A backup that reuses shards which have yet to move still needs the data folders, and `status` says so.

**Test:** `TestTheDataFolderTakesNoShardsOnceADiskIsAdded`.

**Cost:** Such a node loses the data folder's free room, and takes no shards while its only disk is away.
