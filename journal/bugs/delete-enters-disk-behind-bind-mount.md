# `restore --delete` empties a disk that the backup never saw, if the folder is a bind mount

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** loss

**Promise:** `--delete` "stops at mount points that were not themselves backed up, and says so. That includes a disk at or above the target, or behind a symlink, where the backup saw none" (docs/restore.md).

**Showed as:** `data` is bound to `pool/data`, as the volume of a container is. A backup runs while the disk is not mounted at `pool`, and saves the one file that the program has made under the mount point. With the disk back, `restore ID:/data --target /data --delete` deletes the real files, and exits 0 with no warning. So does a restore of a source below `data`. If the disk is mounted at `data` itself, nothing is deleted.

**Cause:** The bound folder of the root disk gets the mark too, and `showsDisk` in `internal/host/restore/prune.go` takes any mark on a folder that is not empty for the disk that is there now. `Layer.Sees` has stopped trusting a mark alone, and this has not.

**How to avoid it:** Try `--delete` with `--dry-run` first.

**Fix:** None yet.
