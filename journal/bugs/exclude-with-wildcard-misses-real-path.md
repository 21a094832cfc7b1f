# A pattern with a wildcard does not match the real path of a mapped source

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** "A source behind a symlink or `--map-path` can also be matched by its real path" (docs/backup.md).

**Showed as:** With `--map-path /mnt/snap-0131=/home`, `--exclude "/mnt/snap-*/keys"` is accepted and excludes nothing. Neither does `snap-0131/keys`. `/mnt/snap-0131/keys` works.

**Cause:** `spellings` in `internal/host/filter/places.go` compares the start of the pattern with the real path as text.

**Fix:** The pattern is run along the real path, and what is left of it goes behind the stored path. It must name a part of that path and something below it. Otherwise `/mnt/snap-*/*`, written to keep frozen copies out of a backup of `/`, would have emptied a job that worked.

**Test:** `TestAWildcardMatchesTheRealPathOfASource`.
