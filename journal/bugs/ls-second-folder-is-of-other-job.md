# `ls latest /etc /home` shows `/home` as empty, with exit 0 and no warning, although `ls latest /home` shows its files.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "With a path, `latest` is the newest snapshot of a job that saves all of that path", and a warning names a newer job that stops at a mount point (docs/restore.md).

**Showed as:** Dataset `home` saves a disk, and dataset `system` then saves the folder above with `--one-file-system`. With `etc` named first, `ls` prints the bare mount point for `home`.

**Cause:** `lsRun.run` in `internal/cli/ls.go` chooses the snapshot by the first folder alone, and looks the others up in that.

**Fix:** Each folder is chosen by itself, among the jobs of the first one's host. With `--json`, a snapshot's line comes again wherever the snapshot changes.

**Test:** `TestAsAnAdministratorWould/choosing-several`.

**Cost:** One search for each folder.
