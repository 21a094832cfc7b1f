# `restore --delete` on a host deletes nothing in a folder of a disk that was backed up from a container

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** broken promise

**Promise:** "`--delete` removes files that the snapshot lacks", and stops only at "mount points that were not themselves backed up", or at a disk above the target "where the backup saw none" (docs/restore.md).

**Showed as:** `data` is a disk. The backup runs in a mount namespace that has `data/app` as a volume under the same path, and saves all of it. On the host, `restore latest:/data/app --target /data/app --delete` warns that the snapshot does not show the file system, deletes nothing and exits 0. Before mount points were recorded, it deleted. So it goes for a source in a plain copy of the host, such as `/snap/data/app` with `--map-path /snap=/`.

**Cause:** The snapshot marks `data/app` and not `data`. `isOnOtherDisk` and `enterPruned` in `internal/host/restore/prune.go` ask for a mark at exactly the folder where the target has its mount point, and ignore one further down, although that shows that the backup did not read what lies under `data`.

**How to avoid it:** Give the container the whole disk, or restore in the container.

**Fix:** None yet.
