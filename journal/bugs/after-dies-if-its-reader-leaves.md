# `after` dies half way if the reader of the backup's output leaves while it runs

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** broken promise

**Promise:** "The `after` script runs even after a failure or an interruption" (docs/backup.md).

**Showed as:** The backup's output goes to a pipe whose reader ends once `after` has begun. The script dies at its first line of output, so the database stays stopped. The backup exits 1.

**Cause:** `runHook` in `internal/cli/backup_jobs.go` looks at the pipe only before it starts the script.

**Fix:** None yet. Whenever standard error is a pipe, pass the script's output through a process that goes on reading when it can't write.

**Test:** `test/known/host/after-dies-if-its-reader-leaves.sh`.
