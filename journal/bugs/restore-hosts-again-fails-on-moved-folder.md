# A second `restore-hosts` reports a complete host as `failed`, if a folder became a link or a file between two jobs that overlap.

**Found by:** A model that wrote none of the code, testing `restore-hosts`.

**Kind:** wrong answer

**Promise:** "Run the command again to resume, or to catch up" (docs/disaster.md).

**Showed as:** One job saved `/srv`. Then `app/logs` was renamed and left a symlink, and another job saved `/srv/app`. The first run exited 0, and the second exited 1 with "a symlink is in the way, and --overwrite never keeps it", an option that the command does not have.

**Cause:** `restoreJob` in `internal/cli/restore_hosts.go` writes the older job with `restore.Never` also inside the newer job's sources, and `openFolder` takes what is kept in a folder's place for a failure.

**How to avoid it:** Give each job a dataset of its own.

**Fix:** None yet.
