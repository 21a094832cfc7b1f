# A disk whose file system stops answering is shown as `failed`, but its shards still count as spares and are never rebuilt, and the site says healthy.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A disk whose reads hang is `failed`, and its shards stop counting. The site repairs lost shards by itself.

**Showed as** In a site of three, one node had two disks, and the FUSE server of one was paused. After a minute `status` called that disk `failed`. After 170 s it still said healthy with two spares, and nothing had been rebuilt on the node's other disk. `disk remove` for the hung disk did not return within 15 s. If the server is killed instead, the shards are rebuilt in seconds.

**Cause** Read from the code: the periodic look in `internal/site/shard/check.go` holds `s.looking` while `probe` and `examine` call `Stat` and `List` on the disk. If those hang too, as on a stalled FUSE or network mount, the look never ends, so the disk's volumes are never detached. `state` shows `failed` by the watchdog alone, and the commands for disks wait for the same lock. With 81cd221 the whole node stopped reporting, and `status` said not healthy with one spare, so the wrong answer is new.

**Right result** The disk's shards stop counting and are rebuilt elsewhere, and `disk remove` works.

**How to avoid it** Treat a `failed` disk as a lost spare whatever `status` says, and unmount it by force.

**Test** `test/known/storage/hung-mount-still-counts-as-a-spare.py`
