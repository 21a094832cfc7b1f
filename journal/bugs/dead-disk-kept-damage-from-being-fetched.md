# A dead disk that was still listed kept damage elsewhere from being fetched again

**Found by:** A model that read the code.

**Showed as:** A node's disk had died, and its shards had been rebuilt. When a pack later rotted beyond parity, the site blamed that disk and waited for it. So the pack was not given up, and its snapshots were neither hidden nor fetched again.

**Cause:** `Halt` took every disk that was away for a reason why a pack might return.

**Fix:** After each review, a node that lacks a disk looks whether it has every shard that the table has written off on it, or on a node that has left. If so, it reports its absent disks as `Unneeded`, and they halt nothing.
It goes by the table and not by its own map, which may have been lost with the data folder. While it lacks any such shard, or over 4,096 packs are short of one, it can't tell, and the site waits as before.

**Test:** `TestADeadDiskHaltsRepairOnlyWhileAPackHasAShardOnIt`.

**Cost:** A node that lacks a disk reads up to 4,096 rows of the table each second.
