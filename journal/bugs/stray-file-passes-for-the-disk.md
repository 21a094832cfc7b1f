# `restore latest:/home --target /home --delete` empties the live disk, with exit 0 and no warning, if a later job saved its mount point with one stray file in it.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** `--delete` "stops at mount points that were not themselves backed up". With a path, `latest` is "the newest snapshot of a job that saves all of that path", and if a newer job "stops at a symlink or mount point, a warning names that one" (docs/restore.md).

**Showed as:** `home` is a disk of its own, saved by dataset `home`. Dataset `system` then saves a frozen copy of the root disk with `--map-path`, as in the manual's LVM job. That shows what lies under the mount point: one `README`. `restore latest:/home --target /home --delete` takes the `system` snapshot, deletes everything on the mounted disk, and writes the `README` there. What was made since the last backup of `home` is gone for good. Without the stray file, all is right.

**Cause:** Both guards know a mount point only by its being empty. `leftOut` in `internal/cli/choose_share.go` finds no gap in a folder that has an entry and is not `Partial`, even if it shares no name with the job that names it, which `Layer.isSameFolder` does check for `restore-hosts`. `prune` in `internal/host/restore/prune.go` stops at a mount that is no source anywhere below the target, but at the target itself only if `coversEmptyTop`.

**Fix:** A backup marks each folder at which a file system is mounted (`Entry.Mount`). `Layer.Sees` is the one judge of whether a newer snapshot has seen an older one's folder, and `latest:/PATH` asks it for the path, the folders above it and those below. `--delete` enters a disk at or above the target only if the snapshot has a disk there, which also holds for a job that names the disk and ran without it. A snapshot without marks counts only for a disk that it names, and otherwise nothing is deleted and a note says so.

**Test:** `TestAsAnAdministratorWould/restore-under-mount`.

**Cost:** A flag in the manifest. `latest:/PATH` also looks at the jobs that save parts of the folder. A disk whose mount point has another name than the folder is still taken for a chosen copy, and mirrored. For a single file, `latest` still takes a newer job's file of that name from under the mount point.
