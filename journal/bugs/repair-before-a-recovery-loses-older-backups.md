# A recovery to an older state lost the backups that repair had moved

**Found by:** A model that wrote none of the code, testing storage.

**Kind:** lost data

**Showed as:** A node of four died, and repair recoded its packs on the other three. `node recover` then went on from the dead node's state. Every pack was beyond parity, although the three nodes' disks had it whole.

**Cause:** The older table names the shards from before the move. The new ones were orphans, which repair never read and each node dropped by itself.

**Fix:** A node keeps the unnamed shards that an inventory finds, its *strays*, until the leader releases them (`store/strays.go`). Repair reads a pack from its strays if the named shards are too few, and stores it anew. Each pack's strays go as soon as it is readable, so the site needs no room for two copies.

**Test:** `TestPacksThatRepairMovedSurviveARollbackOfTheTable`, and `TestASiteThatLacksNothingDropsTheShardsThatItDoesNotKnow` for the ordinary case.

**Cost:** While a pack is unreadable and not given up, strays of packs that the table lacks stay. During an upgrade all strays stay until an upgraded node leads.

**Rejected:** Naming the strays in the table where they lie. It would save the copy, but a fenced shard that the table doesn't name would no longer be garbage for good.
