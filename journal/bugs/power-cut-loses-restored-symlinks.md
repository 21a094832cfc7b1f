# Without a journal, a power cut after a restore loses its symlinks

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A restore that has exited 0 survives a power cut.

**Showed as:** On ext4 without a journal, 4 of 100 symlinks were left.

**Cause:** A folder's sync writes a new symlink's name. Only a journal makes it write the inode too.

**Still open.** A fix was tried and undone. It ended such a restore with `syncfs`, since a symlink can't be opened and synced by itself. That kept the symlinks.
But `syncfs` waits for all that other programs have written to the disk, and no signal ends it. On a busy machine, small restores in `TestShortDrill` then took 82 s in one run and over 8 minutes in another.
The backup still has what the power cut takes, so the hang was judged worse. Not tried: syncing the block device alone, which needs root, or a file whose inode shares the symlink's block.

The folders that a restore makes above its target are now synced. No test shows that those were ever lost.

**Test:** `test/known/files/power-cut-loses-restored-symlinks`, and `TestSpecialFilesAndNewFoldersSurviveAPowerCut` for what holds.
