# Wildcards in `paths` and `--files-from` left sources out

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0 without an unreadable home in `home/*/docs`, without a word on a missing `db` in `{db,www}`, and with `**` taken for one folder.

**Cause:** `filepath.Glob` ignores errors and has no `**`, and only a line that matched nothing at all was reported.

**Fix:** A walk of its own expands the pattern name by name. Where it can't look, it returns the path so far, which the backup then reports. Each choice in braces must match, as in the shell.
It also keeps `..` after a symlink, takes an absolute path in braces, and no longer reads the name of the config file's folder or of the home folder as a pattern.

**Test:** `TestPathsAgreeWithBash`, `TestWildcardThroughAFolderThatCannotBeRead` and `TestPathsKeepTheirMeaning` in `internal/host/filter`.

**Cost:** `*.{jpg,png}` exits 3 where there is no PNG file, as it does when the shell expands it.
