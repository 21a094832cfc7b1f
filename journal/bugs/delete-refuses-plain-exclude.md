# `restore --delete` refuses `--exclude app/cache` as having two meanings, although both are the same folder.

**Found by:** A model that wrote none of the code, testing `restore`.

**Kind:** broken promise

**Promise:** `--exclude` takes the patterns of a backup, and `--delete` refuses only one that could be either of two paths (docs/restore.md).

**Showed as:** `restore ID:/srv/app --target /new/srv/app --delete --exclude app/cache` exited 1 and restored nothing. With a target of another name it works.

**Cause:** `Patterns.Settle` in `internal/host/filter/settle.go` reports each pattern that can be read through the target and also matches in the snapshot, without asking whether the two readings differ.

**How to avoid it:** Write the pattern as it is below the target, such as `/cache`.

**Fix:** None yet.
