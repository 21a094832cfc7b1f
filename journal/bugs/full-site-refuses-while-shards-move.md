# After `node add`, `status` stops saying full before the site takes backups

**Found by:** A model that wrote none of the code, running the scripts of earlier bugs.

**Kind:** broken promise

**Promise:** A new node relieves a full site (docs/runbook.md).

**Showed as:** In 10 of 82 runs, a backup that began as soon as `status` no longer said full was refused. All three that were tried again after 25 s and a `gc` succeeded.

**Cause:** Shards [are still moving](new-node-does-not-relieve-full-site.md). Repair writes a pack's new shards before the old ones go, and for that it may take all the room that backups may (`freeRoom`).
In three of three runs, `status` went from full to not full and back within three seconds, with three or four nodes at under 10 MB free.

**Fix:** A pack is widened only if its shards leave room for a backup's. Where the moves that are due could take over half of a node's room, one node makes them, takes half at most, and has the old shards freed before it goes on (`repair/transit.go`).

**Rejected on paper:** Keeping moves out of the room that is kept for backups would leave a small site's packs narrow for good. A node that refused such a shard itself would leave the pack's other new shards as orphans, which take the same room.

**Test:** `TestAFullSiteThatHasGainedRoomKeepsItWhilePacksWiden`.

**Cost:** With under 4 GiB free on a node, packs widen at one node's pace.
