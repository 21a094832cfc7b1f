# Disks that were added later did not bring the backups back

**Found by** a model that wrote none of the code.

**How it showed.** A site began without `--disk`, and each node was then given one. After the loss of all data folders, 2 of 12 later backups came back.

**Cause.** `shards/` in the data folder stayed a disk like any other, and took half of the new shards.

**Fix.** That folder now keeps only what the node's other disks have no room for. Its old shards move too, since new backups reuse them, and `status` warns while any are left. To drain it outright would have left a full node with less room after it was given a small disk.

**Test.** `TestTheDataFolderHoldsOnlyWhatAnAddedDiskHasNoRoomFor` in `internal/site/shard`.

**Cost.** Such a node copies its old shards once, in the background, and the data folder's device no longer shares the load.
