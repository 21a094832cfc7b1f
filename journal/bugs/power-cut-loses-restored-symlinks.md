# Without a journal, a power cut after a restore loses its symlinks

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A restore that has exited 0 survives a power cut.

**Showed as:** On ext4 without a journal, 4 of 100 symlinks were left.

**Cause:** A folder's sync writes a new symlink's name. Only a journal makes it write the inode too.

**Fix:** On such a disk, a restore that has made a symlink or special file ends by [syncing the disk's metadata](../durable-restores.md#symlinks-without-a-journal), and no file's content.

The folders that a restore makes above its target are now synced too. No test shows that those were ever lost.

**Test:** `TestSpecialFilesAndNewFoldersSurviveAPowerCut`.

**Cost:** Such a restore waits for the metadata that other programs have changed. Before Linux 5.19, with quotas, or where the call is refused, it waits for their data too.
