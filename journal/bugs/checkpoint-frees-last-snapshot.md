# After all sites were rolled back, a checkpoint freed a dataset's last whole snapshot

**Found by:** The author of [an earlier fix](newcomer-takes-last-snapshot.md), as what that did not cover.

**Showed as:** Two sites have a trash period of zero. A policy expires a snapshot, and a checkpoint drops its records. One site goes back to disks from before the successor, and the other to disks with the catalog and no data. The first freed the old snapshot, so none of the host's could be restored. In the catalog's model the same happened if the site read its own release before the checkpoint. That form was not run on real processes.

**Cause:** A checkpoint does not say for which successor a snapshot expired, so nothing but the trash period kept it until the rescue. And `abandon` ended a life at once if the site had released it, although that release was from before the rollback.

**Fix:** A site does not release a snapshot that may have to be rescued, until a member stands by a later one. A checkpoint cancels a site's own release if the site has the snapshot and lacks its successor. That takes a new command, `catalog.receive.2`. Entries of `catalog.receive` apply as in the last release.

My first try waited only while the later snapshots were lost. That was too little: a site that was rolled back can be synced before it hears of a newcomer, and its old claims then pass for true. The second waited until a later one was listed at the site itself, which also kept snapshots that an operator had forgotten.

**Test:** Two more cases of `TestANewcomersRecordsTakeNoLastSnapshotFromSitesThatWereRolledBack`.

**Cost:** None in a mesh that is not rolled back, unless a checkpoint reaches a site whose copy of the successor is damaged. The old snapshot then stays until that is mended.
