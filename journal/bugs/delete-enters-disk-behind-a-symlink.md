# `restore --delete` empties a folder on a disk that the backup never saw, if a symlink leads there.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** `--delete` "stops at mount points that were not themselves backed up", and "that includes a disk at or above the target where the backup saw none" (docs/restore.md).

**Showed as:** `pg` is a link to `mnt/disk/pg`. A job for `pg/` runs while that disk is not mounted, and saves one stray file. With the disk back, `restore latest:/pg --target /pg --delete` deletes the real files, and exits 0 with no warning. If the link leads to the top of the disk, nothing is deleted.

**Cause:** A manifest marks only the mounts on the path as it is spelt, and `isOnOtherDisk` in `internal/host/restore/prune.go` goes up that same path with `filepath.Dir`. Neither sees a mount point above the folder that a link leads to.

**Fix:** A backup marks a symlink that it follows if the way behind it enters a file system (`scan.MountsAt`). A restore counts the mount points in the same way.

**Test:** `TestAsAnAdministratorWould/delete-on-unseen-disk`.

**Cost:** One mark does not say which of two nested disks was there. Behind a symlink that passes two mount points, `--delete` deletes nothing and says so.
