# With one node down for a minute, repair filled a site that was two thirds full

**Found by** a model that wrote none of the code, testing storage.

**Showed as** backups refused for lack of room, sometimes also after the node's return.

**Cause.** Repair coded packs anew more narrowly without asking whether the result fitted.

**Fix.** Shards that stand in for those of a node that is away leave each node's last twentieth to backups, the same share that copies from other sites leave. The node that takes the shard checks it, since reports are a second old and every node repairs at once.

**Test.** `TestStandInsForNodesThatAreAwayLeaveRoomForBackups`.

**Cost.** At a nearly full site, some packs stay short of a spare until the node returns or is removed. `status` counts them.
