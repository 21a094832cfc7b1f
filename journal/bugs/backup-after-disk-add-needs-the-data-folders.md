# A backup made after `disk add` did not come back from the disks

**Found by** The model that made [the earlier fix](backup-confirmed-in-data-folders-only.md).

**Showed as** Nodes got their first disks, a backup was repeated, and the data folders were lost. The confirmed backup was lost too.

**Cause** It reused shards that had yet to leave the data folders. Settling moves only what is on flash.

**Fix** While nodes report such shards, [the gate](../confirming.md) finds all the packs of a write, and has their shards moved before it confirms. A node moves all of them or none, so a backup that does not fit leaves the room to others, and is refused as full. One node may fail to move its shards, which leaves the disks a spare.

Two cheaper ways were worse. To move shards during the check for rot would skip the data that another site lists, and the site must come back without one. To add them to the next round of settling would report a failure to whoever shared that round, and after the commit.

**Test** The cases `on new disks` of `TestEveryConfirmationHoldsAllOfSaved`, `TestOnlyOneNodeMayKeepWhatABackupReusesInItsDataFolder` and `TestABackupThatReusesWhatTheNewDisksHaveNoRoomForIsRefused`.

**Cost** Until the data folders are empty, each commit looks up its whole tree, and waits for its old shards to move. A site whose added disks are too small refuses the backups that do not fit. A site where only some nodes have disks polls its nodes once more for each write.
