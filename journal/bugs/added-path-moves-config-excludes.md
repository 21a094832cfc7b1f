# A path on the command line changes what a config file's patterns leave out

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** broken promise

**Promise:** "If a job's `paths` are relative to the config file, so are its patterns such as `./cache`" (docs/backup.md).

**Showed as:** `project/backup.toml` has `paths = ["."]` and `exclude = ["./build"]`. Run from `project/ops` with one more path, the backup saves `build`, leaves out `ops/build` and exits 0. Run so from outside `project`, it refuses the pattern.

**Cause:** `readJob` in `internal/cli/backup_config.go` set `pathsBeside` only if there were no arguments, although they add to the file's paths.

**Fix:** It is set whenever one of the file's own paths is relative.

**Test:** `test/e2e/testdata/host/config-relative-excludes.sh`.
