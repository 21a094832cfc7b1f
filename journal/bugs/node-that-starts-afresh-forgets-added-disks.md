# A node that started afresh forgot the disks that `disk add` had given it

**Found by:** A model that wrote none of the code, testing storage.

**Kind:** lost data

**Showed as:** A node that set its state aside went on without its added disks, so their shards counted as lost.

**Cause:** `disks.json` was set aside with the history that the site had abandoned, although it describes the machine.

**Fix:** `shard.SetAside` leaves the list in place, and sets a copy aside. Only the entry for `shards/` goes, since that folder does.

**Test:** `TestANodeThatStartsAfreshKeepsTheDisksThatWereAdded`, `TestANodeThatStartsAfreshDoesNotGoBackToItsFirstDisk`.

**Cost:** None. A node whose whole data folder is lost still knows only its `--disk` options. The runbook says to keep those up to date. Tried on real processes with one node of three, that lost nothing: the site rebuilt the node's shards in its data folder and was healthy, and `status` no longer listed the added disk.
