# Disks that were mounted late lost their last backups

**Found by** a model that wrote none of the code.

**How it showed.** A site of six came back from the disks of three nodes. The other three alone had the last backup, and deleted it when they were mounted.

**Cause.** A change is on three copies, but the site went on with up to half of them missing. Nodes deleted older files unread.

**Fix.** With more than two copies missing, the site waits for them or for `node recover`. A node deletes a file only if the site's history has its last entry, or the site has all of its records. Otherwise the site is not healthy, and keeps the file and all strays, until `disk accept-loss`.

**Test.** `TestASiteWaitsForDisksThatMayHaveItsLastChange` and `TestDisksThatTurnUpAfterAllKeepWhatTheSiteLacks` in `test/disks`.

**Cost.** A site of six or more that has lost every data folder and three nodes' disks needs an operator and the kit to start.
