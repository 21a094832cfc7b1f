# `restore --delete` empties a disk that the backup never saw, if the folder is a bind mount

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** loss

**Promise:** `--delete` "stops at mount points that were not themselves backed up, and says so. That includes a disk at or above the target, or behind a symlink, where the backup saw none" (docs/restore.md).

**Showed as:** `data` is bound to `pool/data`, as the volume of a container is. A backup runs while the disk is not mounted at `pool`, and saves the one file that the program has made under the mount point. With the disk back, `restore ID:/data --target /data --delete` deletes the real files, and exits 0 with no warning. So does a restore of a source below `data`. If the disk is mounted at `data` itself, nothing is deleted.

**Cause:** The bound folder of the root disk gets the mark too, and `showsDisk` in `internal/host/restore/prune.go` takes any mark on a folder that is not empty for the disk that is there now. `Layer.Sees` has stopped trusting a mark alone, and this has not.

**Fix:** One bit could not tell, so a mark now has a subtree: the folder's path within its file system. That is `/data` with the disk, and `/pool/data` without. A mark on the top of a file system counts as before. Any other vouches only for a folder with the same subtree (`internal/host/restore/marks.go`). A shared file was rejected as the sign, since the first restore writes the stray file onto the disk.

**Test:** `TestAsAnAdministratorWould/delete-on-bound-folder`.

**Cost:** A new field in the manifest, which earlier builds of format 3 refuse. What they stored still opens, and its marks count as before. After a bind mount or a symlink is pointed at another folder, `--delete` from an older snapshot deletes nothing there, and says so. Two disks that have the same subtree are still not told apart, and neither is anything without `/proc`.
