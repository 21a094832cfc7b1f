# Behind a symlink, a restore of over 50,000 hard-linked files fails to make most of their second names.

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** Hard links come back, and a symlink that the backup went through is followed.

**Showed as** `store/` is a symlink to two generations of 60,000 files that share their inodes. A restore in place exits 1 with "not a directory", and about 50,000 second names are missing. With 40,000 files all come back.

**Cause** `links.Table` moves first names to disk beyond 50,000, and reads them back as new `manifest.Path` values. `openParent` in `internal/host/restore/symlink.go` finds kept symlinks by pointer, so it misses them. Each name is then to be a copy, which for a small file fails as well (`test/known/access/small-hard-link-not-copied.py`).

**Right result** Find kept symlinks by their paths.

**How to avoid it** Restore `ID:/store` with the real folder as the target.

**Test** `test/known/host/many-hard-links-behind-symlink-fail.sh`
