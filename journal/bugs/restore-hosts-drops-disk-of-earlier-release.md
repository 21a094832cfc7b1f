# `restore-hosts` leaves out a disk that the earlier release saved, if a later job found a stray file under its mount point.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Kind:** wrong answer

**Promise:** "If it saw only what lies under a mount point, or if an import or a snapshot before format 3 does not tell, the target gets the files of both, with a warning" (docs/disaster.md).

**Showed as:** The earlier release saves a host, with a disk at `var/disk`. After the upgrade a job for `var` runs without that disk, and finds one stray file there. `restore-hosts` into an empty folder says "2 restored", with no warning, and has none of the files of the disk. Before mount points were recorded, they came back. They are also left out if both jobs name `var`.

**Cause:** For a snapshot without marks, `Layer.Sees` in `internal/host/restore/sight.go` asks for a shared file only at a folder that exactly one of the jobs names as a source. Any other folder that is not empty counts as seen, and a newer job now rules on all that it has seen.

**How to avoid it:** Run every job once after the upgrade.

**Fix:** None yet.
