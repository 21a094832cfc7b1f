# `restore --delete` empties a folder on a disk that the backup never saw, if the job names a folder below the mount point.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** `--delete` "stops at mount points that were not themselves backed up", and "that includes a disk at or above the target where the backup saw none" (docs/restore.md).

**Showed as:** A job for `data/app` runs while the disk is not mounted at `data`, and saves the one file that the program has made under the mount point. With the disk back, `restore latest:/data/app --target /data/app --delete` deletes the real files, and exits 0 with no warning. So does a restore of `/data`. If the job names `data`, nothing is deleted.

**Cause:** `isOnOtherDisk` in `internal/host/restore/prune.go` heeds a mount above the target only if `r.sources.covers(at)`, although a folder that leads to a source records its mount too, unless it is made up. `enterPruned` likewise checks a mount only where `backedUp` is set, and sets that afresh at each source below.

**Fix:** One rule, `showsDisk`, holds for the target and all below it: the last mount point on the way to a folder must be marked in the snapshot, whether it lies in a source or above one. Otherwise nothing is deleted there, and a note says so.

**Test:** `TestAsAnAdministratorWould/delete-on-unseen-disk`.

**Cost:** A target that repeats the folder's path from the name of its disk on, such as `/mnt/data/app` for `/data/app` with a disk at `/mnt/data`, is taken for that folder's own place.
