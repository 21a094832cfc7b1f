# A file that is moved to another disk during a backup, and then edited, is in neither place in the snapshot

**Found by:** A model that wrote none of the code, testing recent changes to the backup's walk.

**Kind:** loss

**Promise:** "If something is moved during the backup and would be missed, the backup goes through the sources once more" (docs/backup.md). The limits there name a file that is being written only where the file system keeps no birth times, and a move between disks only in the second pass.

**Showed as:** A backup of `archive` and `share`, which are on two ext4 disks, has passed the first. `mv` takes an old ledger from `share` to `archive`, where it gets one more line. There is no second pass, the exit code is 0, and `restore --delete` of `archive` deletes the only copy. With both on one disk, the second pass saves it.

**Cause:** `mayHaveMoved` in `internal/host/backup/moves.go` knows a copy only by a last edit that is before its birth. An edit at any time between the move and the end of the pass removes that sign, so the copy passes for a new file and the original for deleted.

**How to avoid it:** Back up a file system snapshot, or move nothing between disks while a backup runs.

**Fix:** In part. Two rounds of rules about the copy's times ([one](move-to-another-disk-is-missed.md), [two](edited-file-moved-to-another-disk.md)) each left a case, and here the copy has no trace of its past. But the original is removed after the copy is born. So a new entry that was not met asks for a second pass if a folder on another disk or mount changed after its birth, and before the walk was done with that folder. So does a file that was met and has grown since. At first that pass used up the one repeat, so on a busy host a plain `mv` during it was missed. Now a third may follow.

**Test:** `TestAFileThatIsEditedAfterAMoveBetweenDisksIsSaved`, and `TestAPassForANewFileStillNoticesAMove`.

**Cost:** A job over several disks that are busy at once will often make a second pass. That reads all changed files again. I did not measure it. A file that is moved between disks and edited during that second pass is still missed, as the manual says: repeating until no file is new would never end on such a host. `host/file-edited-after-move-between-disks` now shows that.
