# Collection filled a small added disk

**Found by** A model that wrote none of the code.

**Showed as** After a `forget` and a `gc`, a site whose first disks were too small for its old shards refused all backups.

**Cause** Since [an earlier fix](backup-confirmed-in-data-folders-only.md), the data folder takes no shards. So collection's copies of its live data went to the small disks, and the room that they freed was of no use. Emptying a sparse volume did the same.

**Fix** Collection copies nothing out of the data folder of a node whose live shards would not fit on its disks. It still drops the packs that are wholly dead. Sparse volumes there wait for room like the rest.

**Test** `TestCollectionCopiesNothingFromTheDataFoldersOntoDisksThatAreTooSmall` and `TestASparseVolumeInTheDataFolderWaitsForRoomLikeTheRest`.

**Cost** Garbage stays in such a data folder until the node has enough disks.
