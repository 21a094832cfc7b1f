# A frozen copy of a bind-mounted folder passes for what lies under the mount point, so `latest` refuses it and `--delete` deletes nothing.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path", and `--delete` stops only at "mount points that were not themselves backed up" (docs/restore.md).

**Showed as:** `home` is bound to the folder `home` of a disk. A job saves `nightly/home` from a frozen copy of that disk, with `--map-path` to `home`. `restore latest:/home` fails, saying that this snapshot "lacks some or all of" `home` and that an older one of another job has more. `restore ID:/home --target /home --delete` warns of a mount, deletes nothing and exits 0. Before mount points were recorded, both were right.

**Cause:** `task.isMount` in `internal/host/backup/mounts.go` marks a copy of a mounted folder only if the copy is itself the top of a file system. That is not so for a folder of a frozen disk, or for a copy in a plain folder.

**Fix:** A folder that `--map-path` names, or one above it, takes the mark of the live folder if the two have a name in common. So does a made-up folder above it. A folder further inside a copy must still be mounted, since it may be what lies under the mount point.

**Test:** `TestAsAnAdministratorWould/delete-on-unseen-disk`.

**Cost:** What lies under a mount point passes for the disk if `--map-path` names it as the copy of that disk, and it has a name in common with it.
