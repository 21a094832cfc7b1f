# If a backup passes a file that `mv` is still copying from another disk, it saves only the beginning of it, marks nothing and exits 0.

**Found by:** A model that wrote none of the code, testing recent changes to the backup's walk.

**Promise:** "If something is moved during the backup and would be missed, the backup goes through the sources once more", and exit 0 means "saved, with everything that you asked for" (docs/backup.md).

**Showed as:** A backup saves `archive` and `share`, which are on two ext4 disks. `mv share/zz-image archive/` is in the middle of its copy when the walk passes `archive`, and ends before the walk comes to the end of `share`. There is no second pass. The snapshot has the first 256 KiB of 40 MiB in `archive` and nothing in `share`, although the whole file was in one of the two at every moment. The script stops `mv` for that time, so the file is not even marked as changed. If `mv` begins after the walk has passed `archive`, a second pass saves it all.

**Cause:** `search.settle` in `internal/host/backup/moves.go` clears each suspect whose inode the pass has met. The copy has been met, but not with the content that it now has, and the original passes for deleted.

**Fix** The pass remembers up to 32,768 files that were written within a minute of its start, or since. If one has an earlier time at the end, a copy was finished, and the backup goes through its sources again. A copy that had stalled for over a minute before the backup began is still missed.

**Test** `TestAMoveThatWasUnderWayIsSavedWhole`.

**Cost** One more `stat` for each such file, and a look at the other files of its folder.
