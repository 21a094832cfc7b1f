# `after` ends half way if the backup's terminal or socket is closed

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** broken promise

**Promise:** "The `after` script runs even after a failure or an interruption" (docs/backup.md).

**Showed as:** A backup's terminal is closed, as when ssh is cut off. `after` starts, its first `echo` fails, and `set -e` ends it, so what `before` stopped stays stopped. It also ends there if the output is a socket whose reader has left.

**Cause:** `mayBreak` in `internal/cli/backup_hook_unix.go` knows only pipes.

**Fix:** Any output that has hung up is kept from `after`, and not only a pipe.

**Test:** `TestASocketThatHasHungUpIsKeptFromTheScriptAfter`.
