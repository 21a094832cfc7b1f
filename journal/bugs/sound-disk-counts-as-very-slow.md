# A large backup was confirmed before the last node had moved its old shards

**Found by** A model that wrote none of the code, by reading.

**Showed as** In a test, a confirmed backup still had a shard in a data folder, though that node's new disk was sound and had room. With two other nodes' disks lost, it would not have come back.

**Cause** [The gate](one-stalled-disk-holds-up-backups.md) gave the last node 3 s to move all that the backup reused, and then took it for very slow.

**Fix** It waits for as long as that node's data folder keeps emptying, and gives up after 3 s without that.

**Test** `TestACommitWaitsForTheLastNodeWhileThatKeepsMovingShards`.

**Cost** After one node's first `disk add`, a backup waits for its old shards there, as it already did if several nodes had some.
