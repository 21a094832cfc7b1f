# A second `restore-hosts` reports a complete host as `failed`, if a folder became a link or a file between two jobs that overlap.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Kind:** wrong answer

**Promise:** "Run the command again to resume, or to catch up" (docs/disaster.md).

**Showed as:** One job saved `/srv`. Then `app/logs` was renamed and left a symlink, and another job saved `/srv/app`. The first run exited 0, and the second exited 1 with "a symlink is in the way, and --overwrite never keeps it", an option that the command does not have.

**Cause:** `restoreJob` in `internal/cli/restore_hosts.go` writes the older job with `restore.Never` also inside the newer job's sources, and `openFolder` takes what is kept in a folder's place for a failure.

**Fix:** An older job is compared with each newer one that overlaps it (`Layer.Under`), and is written in one pass. It skips a folder where the newer one has something else, so a first run without `--delete` works too.

**Test:** `TestAsAnAdministratorWould/restore-hosts-links`.

**Cost:** Overlapping jobs are compared by their manifests, and the paths that differ are held in memory.
