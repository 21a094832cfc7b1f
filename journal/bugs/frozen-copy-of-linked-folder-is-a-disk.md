# `latest` fails, and `restore-hosts` brings deleted files back, if an earlier job saved a frozen copy of a folder that is a symlink

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** wrong answer

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path" (docs/restore.md). "What the newer job lacks in a folder that it has whole stays out" (docs/disaster.md).

**Showed as:** `home` is a link to a plain folder of the same disk. A job saves a mounted copy with `--map-path /nightly=/home`, and a later one saves the live `home/`. If each has a dataset of its own, `restore latest:/home` fails, saying that the newer snapshot "lacks some or all of" it. If they share one, `restore-hosts` calls the host doubtful, and brings a deleted file back. If `home` is a plain folder, both are right, as they were before mount points were recorded.

**Cause:** `task.isMount` in `internal/host/backup/mounts.go` looks at the live path without following it. For a link that enters no disk, `live.info.Type != manifest.Dir` returns the copy's own mark, where a plain folder would get none. The live job has no mark, so `Layer.Sees` takes it to have missed a disk.

**Fix:** The live path is followed, so a link that enters no disk counts as the plain folder behind it.

**Test:** `TestAsAnAdministratorWould/frozen-copy-of-link`.

**Cost:** None.
