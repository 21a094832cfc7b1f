# A frozen copy of a bind-mounted folder passes for what lies under the mount point, so `latest` refuses it and `--delete` deletes nothing.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** broken promise

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path", and `--delete` stops only at "mount points that were not themselves backed up" (docs/restore.md).

**Showed as:** `home` is bound to the folder `home` of a disk. A job saves `nightly/home` from a frozen copy of that disk, with `--map-path` to `home`. `restore latest:/home` fails, saying that this snapshot "lacks some or all of" `home` and that an older one of another job has more. `restore ID:/home --target /home --delete` warns of a mount, deletes nothing and exits 0. Before mount points were recorded, both were right.

**Cause:** `task.isMount` in `internal/host/backup/mounts.go` marks a copy of a mounted folder only if the copy is itself the top of a file system. That is not so for a folder of a frozen disk, or for a copy in a plain folder.

**How to avoid it:** Mount the folder of the copy by itself, with `mount --bind`.

**Fix:** None yet.
