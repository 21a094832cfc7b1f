# A host could not back up while its last snapshot was out of reach

**Found by** a model that wrote none of the code, testing the core.

**Showed as** "site s0 is unreachable" after 34 s, with three nodes of nine down, while new hosts backed up at once.

**Cause.** The site named the last snapshot as the base even if it could not read it.

**Fix.** The site names no base while the host uses a pack of which too few shards are on nodes that are up, whether nodes or disks are away. If that comes about during a backup, its commit is told that the base is gone, and the host begins again.

**Test.** `TestAHostBacksUpWhileItsLastSnapshotIsAway`.

**Cost.** Until those packs are back, each backup of such a host sends everything. The site stores only what it lacks.
