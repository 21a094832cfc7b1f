# An `--exclude` is ignored for a source that lies behind a symlink in another source.

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** A pattern that is a path from the root leaves that path out.

**Showed as** `backup /srv /srv/data/shop --exclude /srv/data/shop/key`, where /srv/data is a symlink out of /srv, exits 0 with the key in the snapshot. It says where the source is stored, and nothing of the pattern. Without /srv the key is left out.

**Cause** `bypassSavedLinks` in `internal/host/backup/sources.go` moves the source to its real path after `otherNames` in `internal/cli/backup_sources.go` has made the aliases, which lead only from the real path to the named one.

**Right result** A pattern also applies below the path by which the source was named.

**How to avoid it** Write the pattern with the real path.

**Test** `test/known/host/exclude-lost-behind-saved-link.sh`
