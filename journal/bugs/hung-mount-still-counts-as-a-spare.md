# A disk whose file system stops answering is shown as `failed`, but its shards still count as spares and are never rebuilt, and the site says healthy.

**Found by** a model that wrote none of the code, testing a fix

**Promise** A disk whose reads hang is `failed`, and its shards stop counting. The site repairs lost shards by itself.

**Showed as** In a site of three, one node had two disks, and the FUSE server of one was paused. After a minute `status` called that disk `failed`. After 170 s it still said healthy with two spares, and nothing had been rebuilt on the node's other disk. `disk remove` for the hung disk did not return within 15 s. If the server is killed instead, the shards are rebuilt in seconds.

**Cause** The periodic look in `internal/site/shard/check.go` held `s.looking` while `probe` and `examine` called `Stat` and `List` on the disk. On a stalled FUSE or network mount those hang too, so the look never ended and the disk's volumes were never detached. `state` showed `failed` by the watchdog alone, and the commands for disks waited for the same lock. With 81cd221 the whole node stopped reporting, and `status` said not healthy with one spare, so the wrong answer is new.

**Fix** Work that serves all of a node's disks reaches each through `folders` (`patience.go`). That counts a look at a folder as a read for the watchdog, and gives up once the disk hangs. This covers the periodic look, the measure of free space, the scan of a volume, the wait for a writer's lock and the files of the first release.

Two waits are still unbounded: a mount that is stalled when the node starts keeps it from starting, and one that stalls between a `Stat` and the `inotify_add_watch` after it holds up the look.

**Test** `TestADiskWhoseMountHasStalledStopsCounting`.

**Cost** A goroutine for each look at a disk's folder or free space, which is one for each disk and stored shard.
