# A node whose first disk is too small counts as one of the two that may be lost

**Found by** A model that wrote none of the code.

**Showed as** One of three first disks took new shards, but had no room for the old ones that a backup reused. The backup was confirmed, and was lost with all data folders and the other two nodes' disks. `status` did warn of that node's data folder.

**Cause** [The gate](backup-after-disk-add-needs-the-data-folders.md) lets one node fail to move its shards.

**Not fixed.** The shard fits on no disk of that node, so the site can only refuse the backup. One full disk would then stop a site's backups, which is [a fault that it must tolerate](../unsettled.md#a-node-whose-disks-take-no-writes-counts-as-one-of-the-two). The gate once refused such backups while another node was stopped, and [that was a bug](safe-stop-refuses-backups-beside-a-small-disk.md).

**Test** `TestKnownBugABackupIsConfirmedThoughOneFirstDiskHasNoRoomForIt`, which passes only while this is so.
