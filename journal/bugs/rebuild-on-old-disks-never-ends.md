# A site that is rebuilt on its surviving disks with empty data folders fills up and stays rebuilding, and `status` gives no remedy that frees them

**Found by:** A model that wrote none of the code, testing the steps of disaster day.

**Promise:** Give each node its own old data folder and disks if they survive, and empty ones otherwise. A site that starts empty fetches its snapshots from the other sites, and in any other case `status` says what to run (docs/disaster.md).

**Showed as:** The disks of s0 were 53% full when it lost its data folders. Rebuilt on those disks, it fetched two snapshots of ten, and then stayed rebuilding and waited for room. With smaller disks it refused backups too.
`status` said at most to run `gc` or add a node, and that `usage` shows who filled the site. `gc` freed nothing. Of the old shards it said only that the disk "is ok", and that they are "kept but not used". With emptied disks the rebuild ends in seconds.

**Cause:** A site that forms afresh has a new lineage, and a node never uses or deletes the volumes of an earlier one (`internal/site/shard`). So the disks must hold everything twice, where docs/hardware.md allows 15% to spare.
No command frees those volumes, and neither `status` nor the runbooks say that they must be deleted, or when that is safe.

**Fix** `status` and docs/disaster.md say when the old shards are of use, and to delete them otherwise. A node must not do that by itself: it cannot know that the old data folders are gone, and with them the shards may be the only copy of a backup. I followed the advice on the running nodes of the script, and the rebuild then ended with all ten snapshots.

**Test** `TestASiteThatFormsAfreshLeavesTheOldVolumesAlone`.

**Cost** The rebuild waits for the operator.
