# A restic snapshot with `=` in one of its paths cannot be imported.

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the host's commands

**Promise** import-restic copies each snapshot with its paths, and `--map-path` stores sources under another path.

**Showed as** The import of a snapshot of `/lake/year=2024` exits 1 on every run, with "write FROM=TO, where TO is an absolute path".

**Cause** `mapPaths` in `internal/cli/backup_sources.go` cuts at the first `=`, and there is no escape.

**Right result** Cut at the first `=/`, since TO is absolute.

**How to avoid it** Restore that snapshot by hand, and map a folder above the one with `=`.

**Test** `test/known/host/map-path-refuses-equals-sign.sh`
