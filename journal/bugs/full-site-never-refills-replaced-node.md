# A nearly full site did not refill a new disk, and then lost backups with a rack

**Found by** a model that wrote none of the code, testing racks and full sites.

**Showed as** a healthy site with nothing to repair, whose old backups could not be restored without one rack.

**Cause.** A third parity shard was thought a luxury, so it was not rebuilt in the last twentieth of a node. But 4+3 in three racks has three shards in one rack, and needs all four of the others. Health counted only the packs that repair had a plan for.

**Fix.** A shard without which a pack would be lost with a rack or a machine is rebuilt like a second spare, in the reserve if need be. Such packs are a problem in `status`, whether or not repair has room for them. See [room](../room.md).

**Test.** `TestANearlyFullSiteRebuildsTheShardThatARacksLossWouldNeed` and `TestASiteIsNotHealthyWhileAPackWouldBeLostWithARack`.

**Cost.** After a rack has been off, the site is healthy only once its shards have moved back.
