# `after` dies half way if the reader of the backup's output has left

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** "The `after` script runs even after a failure or an interruption" (docs/backup.md).

**Showed as:** Ctrl-C on `meshvault backup --config backup.toml 2>&1 | tee log` ends `tee` too. `after` dies of SIGPIPE at its first line of output, so what `before` stopped stays stopped. The warning goes to the same pipe, so nobody hears of it.

**Cause:** `runHook` in `internal/cli/backup_jobs.go` gives the script the backup's own standard error. The backup survives a closed pipe, and the script does not.

**Fix:** If standard error is a pipe, and its reader has left or the backup was interrupted, `after` writes to a temporary file that the backup then passes on. I did not do that always: a server that `after` starts would write into a deleted file for good.

**Left:** A reader that leaves while `after` runs [can still end it](after-dies-if-its-reader-leaves.md).

**Test:** `TestTheScriptAfterOutlastsAHangupAndItsReader`.
