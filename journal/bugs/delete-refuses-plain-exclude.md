# `restore --delete` refuses `--exclude app/cache` as having two meanings, although both are the same folder.

**Found by:** A model that wrote none of the code, testing `restore`.

**Kind:** broken promise

**Promise:** `--exclude` takes the patterns of a backup, and `--delete` refuses only one that could be either of two paths (docs/restore.md).

**Showed as:** `restore ID:/srv/app --target /new/srv/app --delete --exclude app/cache` exited 1 and restored nothing. With a target of another name it works.

**Cause:** `Patterns.Settle` in `internal/host/filter/settle.go` reports each pattern that can be read through the target and also matches in the snapshot, without asking whether the two readings differ.

**Fix:** A reading through the target that leaves the same rest of the pattern as the reading through the snapshot is not a second meaning (`addBelowRoot`).

**Test:** `TestAsAnAdministratorWould/restore-two-meanings`.

**Cost:** None.
