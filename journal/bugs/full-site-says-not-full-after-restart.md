# After its full node was restarted, a site of three refused every backup and said that it was not full

**Found by:** A model that wrote none of the code, testing the fixes of `last-data-survives-one-node` and `one-full-node-and-one-down-stop-backups`.

**Kind:** wrong answer

**Promise:** `status` says when a site is full and refuses backups. A full site counts as healthy (docs/runbook.md), and a site gets healthy by itself after faults end.

**Showed as:** One node of three had 200 MB. The site was healthy, refused backups, and said that it was full. That node was stopped for a few seconds, in which four backups of 10 MB were confirmed. After it was back, ten backups of ten were refused, but `storage.full` was false, and only the node was called full. Five to nine packs stayed at one spare. If no backup comes during the restart, the site stays healthy and says that it is full. With a node of 30 MB the same steps ended the other way: further backups were confirmed with all nodes up, and all kept one spare.

**Cause:** `Place` in `internal/site/stripe/place.go` takes a node for full only while its reserve would still hold the shard. A full node that is down counts as one that takes its shard later, so packs are written without it. When it is back, `allowanceFor` in `internal/site/repair/room.go` lets repair fill those gaps from its reserve, until little of that is left. From then on a small pack is refused, and a large one is written to two nodes. Every backup has a small pack, but `Room` in `internal/site/store/room.go`, which `status` goes by, asks about a whole one. If not even a small pack fits in what is left, nothing is refused any more.

**Fix:** A node is full if it has no room for the shard, whatever is left of its reserve. So a site that refuses a small pack refuses a whole one, and `status` says so.
The reserve used to tell such a node from one whose disk something else has filled. [The node now says which it is](stranger-on-one-disk-stopped-backups.md).

**Test:** `TestANodeIsFullHoweverLittleRepairHasLeftOfItsReserve`.

**Cost:** None. Backups are still confirmed while the full node is down, as with any node that is down. Those that do not fit in its reserve keep one spare until room is added, and `status` calls the site full and not healthy.
