# If a backup passes a file that `mv` is still copying from another disk, it saves only the beginning of it, marks nothing and exits 0.

**Found by:** A model that wrote none of the code, testing recent changes to the backup's walk.

**Kind:** loss

**Promise:** "If something is moved during the backup and would be missed, the backup goes through the sources once more", and exit 0 means "saved, with everything that you asked for" (docs/backup.md).

**Showed as:** A backup saves `archive` and `share`, which are on two ext4 disks. `mv share/zz-image archive/` is in the middle of its copy when the walk passes `archive`, and ends before the walk comes to the end of `share`. There is no second pass. The snapshot has the first 256 KiB of 40 MiB in `archive` and nothing in `share`, although the whole file was in one of the two at every moment. The script stops `mv` for that time, so the file is not even marked as changed. If `mv` begins after the walk has passed `archive`, a second pass saves it all.

**Cause:** `search.settle` in `internal/host/backup/moves.go` clears each suspect whose inode the pass has met. The copy has been met, but not with the content that it now has, and the original passes for deleted.

**How to avoid it:** Back up a file system snapshot, or move nothing between disks while a backup runs.

**Fix:** None yet.
