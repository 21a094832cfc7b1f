# A rack that was off for 20 s filled the site

**Found by** a model that wrote none of the code, testing storage.

**Showed as** a backup refused while the rack was off.

**Cause.** Packs without a spare were all coded anew, and could use even the reserve.

**Fix.** The rule of [one-node-down-fills-the-site](one-node-down-fills-the-site.md). The reserve is used only if a shard is really lost, or a commit waits for that pack.

**Test.** `TestStandInsForNodesThatAreAwayLeaveRoomForBackups`.

**Cost.** As there.
