# One disk whose writes hung was shown as ok, and stopped repair

**Found by** A model that wrote none of the code, testing storage.

**Showed as** With one of seven disks frozen, packs stayed down to one spare for good, and `status` named no node or disk.

**Cause** A disk could fail only by returning an error. So its node went on offering room, and repair chose it as the emptiest.

**Fix** A disk is `failing` while a write has lasted 30 s. It then offers no room, those who wait behind that write go to another disk, and moving and freeing go on
without it. Its shards still count, since they can be read. It is `failed` while the read of one page has lasted a minute. Both are counted in beats of the process,
so a node that was paused does not blame its disks.

**Test** `TestADiskWhoseWritesHangIsReadButNotWaitedFor` and `TestADiskWhoseReadsHangStopsCounting`.

**Cost** A disk that is merely so slow is passed over too. A repair that was already waiting for the disk still takes up to a minute to give up.
