# `disk remove` does not finish on a node without a flash buffer for as long as backups keep coming

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Kind:** hang

**Promise:** `disk remove` empties a disk while the node runs, and `status` then shows it drained (docs/runbook.md).

**Showed as:** A node that keeps its shards in its data folder gets a second disk, and the first is removed while a small backup is made about twice a second. After 80 s the disk is still draining, with 15 MB that have not moved. It is drained within seconds once the backups stop.

**Cause:** `mover.plan` in `internal/site/shard/move.go` moves less than a full run of 32 MiB only after two seconds without a write, or when flash has not been empty for a minute. Without a flash buffer nothing ever waits there, so `sources` resets that minute at every look. A node has no buffer if its data folder shares a device with a disk, or `shards/` is in use.

**Fix:** The minute runs while anything waits to be moved, also on a draining disk or in a sparse volume.

**Test:** `TestADiskDrainsAlthoughWritesNeverPause`

**Cost:** The last 32 MiB of a disk take up to a minute on a busy node.
