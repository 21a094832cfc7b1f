# A site of three refused backups after something else had filled one node's disk

**Found by:** The simulation, in about one seed of `everything` in 150, such as 31028 and 31038.

**Showed as:** Exit 1 with "newark-1 is full", while the other two nodes had room. With `--world everything --sites 1 --nodes 3 --faults fill`, 15 of the seeds 1 to 40 failed.

**Cause:** `Place` carries on beside a node whose disk something else has filled, and refuses beside one that is full of shards. It told them apart by whether the reserve still held the shard. A collection, or a disk that was nearly empty, left just enough.

**Fix:** The node says which it is. Shards never take the second half of a disk's reserve, so a disk with under a quarter left is `Overrun`. It stays so until it has 256 MiB for new data again.
My first try went by the file system's present size, and 22 of those 40 seeds failed. The fault shrinks the file system, as a shared pool does, and the reserve shrank with it. It now goes by the largest size that the node has seen.

**Test:** `TestADiskThatSomethingElseFilledIsOverrunUntilItHasRoomAgain` and `TestANodeIsFullHoweverLittleRepairHasLeftOfItsReserve`. All 42 seeds above pass.

**Cost:** None. A node that restarts forgets that it was overrun. If over a quarter of its reserve is free by then, or if the other files stop short of that, it counts as full, and `status` says that the site is.
