# A pattern with a wildcard does not match the real path of a mapped source

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** "A source behind a symlink or `--map-path` can also be matched by its real path" (docs/backup.md).

**Showed as:** With `--map-path /mnt/snap-0131=/home`, `--exclude "/mnt/snap-*/keys"` is accepted and excludes nothing. Neither does `snap-0131/keys`. `/mnt/snap-0131/keys` works.

**Cause:** `spellings` in `internal/host/filter/places.go` compares the start of the pattern with the real path as text.

**How to avoid it:** Write patterns for the paths in the snapshot.

**Fix:** None yet. Run the pattern along the real path, as `addRests` does for a restore, and put what is left of it behind the stored path.
