# `restore-hosts` leaves out a disk that the earlier release saved, if a later job found a stray file under its mount point.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** "If it saw only what lies under a mount point, or if an import or a snapshot before format 3 does not tell, the target gets the files of both, with a warning" (docs/disaster.md).

**Showed as:** The earlier release saves a host, with a disk at `var/disk`. After the upgrade a job for `var` runs without that disk, and finds one stray file there. `restore-hosts` into an empty folder says "2 restored", with no warning, and has none of the files of the disk. Before mount points were recorded, they came back. They are also left out if both jobs name `var`.

**Cause:** For a snapshot without marks, `Layer.Sees` in `internal/host/restore/sight.go` asks for a shared file only at a folder that exactly one of the jobs names as a source. Any other folder that is not empty counts as seen, and a newer job now rules on all that it has seen.

**Fix:** Where a snapshot has no marks, any folder may be a mount point, so `Layer.Sees` asks for a shared file at each one in which the later job lacks something.

**Test:** `TestWithoutRecordedMountsAnyFolderMayBeAMountPoint`.

**Cost:** While a job without marks counts, a folder in which no file stayed the same gets its deleted files back, with a warning.
