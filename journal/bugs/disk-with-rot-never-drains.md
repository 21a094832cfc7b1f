# `disk remove` did not finish on a disk with a rotten page

**Found by** A model that wrote none of the code, testing storage.

**Showed as** The disk stayed `draining` with the rotten shard on it, long after repair had replaced that.

**Cause** The mover skipped a damaged shard for good, and so never saw that it had been dropped. A shard that could not be read at all failed its whole run, with the
shards from flash that shared it.

**Fix** The mover removes a damaged shard once that is dropped, and otherwise tries it again after a minute. A failed read counts as such damage, and the rest of the
run goes on.

**Test** `TestADiskWithDamageDrainsOnceThatIsRebuilt`.

**Cost** None.
