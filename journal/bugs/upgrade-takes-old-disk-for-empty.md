# If the old disk is mounted late at an upgraded node's first start, the node calls it empty for good, and every snapshot stays lost

**Kind** loss

**Status** open

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** Everything that ab4c962 stored opens whole, and its `shards/` can be passed as a `--disk`. A node never takes an unmounted disk for a new one, and with more disks missing than parity covers, repair halts.

**Showed as** The data folders have moved to flash, and at the new program's first start the old disks are not mounted. Each node makes the `--disk` folder on the root file system, gives up all packs, and confirms a backup there. Once the disks are mounted and the nodes restarted, `status` calls the disks, which hold every old shard, `empty`, and advises `disk accept-loss`. Neither the old snapshot nor the new one restores. The old shards are intact but never read, and the new ones lie hidden under the mount points.

**Cause** ab4c962 left no `disks.json`, so `addDisk` (`internal/site/shard/registry.go`) makes and labels the folder, although the data folder has been used and its shards are nowhere to be seen. The real disk then has no label, and `examine` (`internal/site/shard/disk.go`) calls a known disk without one `Empty` without looking for the first release's files.

**Right result** A used data folder of the first release that finds none of its shards waits for them, and a disk with such files is never empty.

**How to avoid it** See that the old disks are mounted before the new program first starts.

**Test** `test/known/operator/upgrade-takes-old-disk-for-empty.py`
