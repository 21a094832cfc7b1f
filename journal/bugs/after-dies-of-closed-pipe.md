# `after` dies half way if the reader of the backup's output has left

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** "The `after` script runs even after a failure or an interruption" (docs/backup.md).

**Showed as:** Ctrl-C on `meshvault backup --config backup.toml 2>&1 | tee log` ends `tee` too. `after` dies of SIGPIPE at its first line of output, so what `before` stopped stays stopped. The warning goes to the same pipe, so nobody hears of it.

**Cause:** `runHook` in `internal/cli/backup_jobs.go` gives the script the backup's own standard error. The backup survives a closed pipe, and the script does not.

**How to avoid it:** Begin `after` with `exec >>FILE 2>&1`, or use `tee -i`.

**Fix:** None yet. Pass the output of `after` through the backup, which drops it if it can't be written. A server that `after` starts may keep its output open for good, so a temporary file is safer than a pipe.
