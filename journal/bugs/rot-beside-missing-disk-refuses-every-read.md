# With a rotten page in every pack and a disk missing, a site read nothing

**Found by** A model that wrote none of the code.

**Showed as** Every restore failed at once, although only one page was lost and another site had it.

**Cause** The site tried no read if every pack lacked more shards than parity covers, and it counted a shard with one rotten page as lacking. Only a read made it fetch the page.

**Fix** An outage is total only if the disks that are away explain it. The leader also reads such packs by itself, so their lost chunks are fetched before anyone needs them. If a pack's trailer is lost too, only a user's read can still name its chunks.

**Test** `TestRotBesideAMissingDiskIsMendedUnasked` and `TestRotBesideAMissingDiskLeavesTheRestOfItsPackReadable`.

**Cost** The leader reads up to two such packs a second, and each again at intervals that grow to ten minutes.
