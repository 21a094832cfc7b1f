# `restore --delete` on a host deletes nothing in a folder of a disk that was backed up from a container

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** broken promise

**Promise:** "`--delete` removes files that the snapshot lacks", and stops only at "mount points that were not themselves backed up", or at a disk above the target "where the backup saw none" (docs/restore.md).

**Showed as:** `data` is a disk. The backup runs in a mount namespace that has `data/app` as a volume under the same path, and saves all of it. On the host, `restore latest:/data/app --target /data/app --delete` warns that the snapshot does not show the file system, deletes nothing and exits 0. Before mount points were recorded, it deleted. So it goes for a source in a plain copy of the host, such as `/snap/data/app` with `--map-path /snap=/`.

**Cause:** The snapshot marks `data/app` and not `data`. `isOnOtherDisk` and `enterPruned` in `internal/host/restore/prune.go` ask for a mark at exactly the folder where the target has its mount point, and ignore one further down, although that shows that the backup did not read what lies under `data`.

**Fix:** Below a disk that the snapshot does not mark, `--delete` goes on in a folder whose mark has the very [subtree](delete-enters-disk-behind-bind-mount.md) that the disk has there. Any mark further down, as guessed above, is not enough: the volume may have been bound from under the mount point.

**Test:** `TestAsAnAdministratorWould/volumes`.

**Cost:** Where the snapshot can't tell, nothing is deleted and a note says so. That is so for a plain copy of the host with nothing mounted in it, which may have been made while the disk was away; mapping the disk's copy by itself vouches for it. It is also so for a volume whose subtree ends like its path from the mount point's name on.
