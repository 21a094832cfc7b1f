# A file that is edited during a backup and then moved to another disk is in neither place in the snapshot, and the backup exits 0.

**Found by:** A model that wrote none of the code, testing recent changes to the backup's walk.

**Promise:** "If something is moved during the backup and would be missed, the backup goes through the sources once more" (docs/backup.md). The limits there name a file that is being written only where the file system keeps no birth times, and a move between disks only in the second pass.

**Showed as:** A backup of `archive` and `share`, which are on two ext4 disks, has passed the first. An old ledger in `share` gets one more line, and `mv` takes it to `archive`, as the rotation of a log does. There is no second pass, the exit code is 0, and `restore --delete` of `archive` deletes the only copy. With both on one disk, the second pass saves it.

**Cause:** `mayHaveMoved` in `internal/host/backup/moves.go` takes a copy for old only if its last edit lies before the pass. This one has a new birth time and a new time of modification. That a listed name has vanished is not taken into account.

**Fix** A copy is known by a last edit that is before its birth, whenever that edit was. My first fix had asked for an edit before the backup. If the edit and the move fall in one tick of the file system's clock, it still passes for a new file. I weighed a second pass whenever a host of several disks changes any folder, which would catch that too, and would double the reading of nearly every server.

**Test** `TestWhatIsMovedDuringABackupIsSaved`, the case of an edited file.

**Cost** As for [move-to-another-disk-is-missed](move-to-another-disk-is-missed.md).
