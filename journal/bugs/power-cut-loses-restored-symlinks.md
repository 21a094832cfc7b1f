# Without a journal, a power cut after a restore loses its symlinks

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A restore that has exited 0 survives a power cut.

**Showed as:** On ext4 without a journal, 4 of 100 symlinks were left.

**Cause:** A folder's sync writes a new symlink's name. Only a journal makes it write the inode too.

**Fix:** A restore that makes a symlink or special file ends with a flush, unless the file system is known to have a journal. The folders that it makes above the target are synced too. No test shows that those were ever lost.

**Test:** `TestARestoreSurvivesAPowerCutWithOrWithoutAJournal`.

**Cost:** Except on XFS and journaled ext4, such a restore waits for what other programs have written to that disk.
