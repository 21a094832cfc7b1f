# A backup was confirmed although a first disk had no room for it

**Found by** A model that wrote none of the code, and at first [left open](one-small-disk-counts-as-a-third-loss.md).

**Showed as** A node's first disk was too small for the old shards that a backup reused. They stayed in its data folder, so the backup would have been lost with the data folders and two other nodes' disks.

**Cause** `disk add` took any disk, and the gate went on without a node that had no room.

**Fix** [`disk add` refuses such a disk](../confirm-what-is-recorded.md#first-disks), and waits for the move. A site whose node was started with one is not healthy. Before a commit, repair gives the reused shards that don't fit to other nodes' disks, as it does those that [can't leave flash](../settling-by-pack.md). Where no other disk can take them, as at a site of three, the node counts as one whose disks are full.

**Test** `TestAFirstDiskIsRefusedIfTheShardsDoNotFit`, `TestOldBackupsComeBackFromFirstDisksAsSoonAsTheyAreAdded` and `TestShardsThatAFirstDiskHasNoRoomForGoToAnotherNodesDisk`.

**Cost** The command can take hours, and so can such a commit.
