# A node that started afresh forgot a disk that it was removing

**Found by:** A model that wrote none of the code, testing storage.

**Kind:** lost data

**Showed as:** The node forgot the disk with the shards that were still on it, or if it was still a `--disk`, used it again.

**Cause:** [The list of disks was set aside](node-that-starts-afresh-forgets-added-disks.md). Keeping it was not enough: a disk that is away and not wanted is forgotten once the map has nothing on it, and the new map has nothing.

**Fix:** Until such a disk has been seen again, it is forgotten only if the pack table shows that no pack needs it.

**Test:** `TestANodeThatStartsAfreshGoesOnRemovingADisk`.

**Cost:** None.
