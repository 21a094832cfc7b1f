# A backup was confirmed although a first disk had no room for it

**Found by** A model that wrote none of the code, and at first [left open](one-small-disk-counts-as-a-third-loss.md).

**Showed as** A node's first disk was too small for the old shards that a backup reused. They stayed in its data folder, so the backup would have been lost with the data folders and two other nodes' disks.

**Cause** `disk add` took any disk, and the gate went on without a node that had no room.

**Fix** [`disk add` refuses such a disk](../confirm-what-is-recorded.md#first-disks), and waits for the move. A site whose node was started with one is not healthy.

**Test** `TestAFirstDiskIsRefusedIfTheShardsDoNotFit` and `TestOldBackupsComeBackFromFirstDisksAsSoonAsTheyAreAdded`.

**Cost** The command can take hours.
