# `after` may not run when the terminal hangs up

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** broken promise

**Promise:** "The `after` script runs even after a failure or an interruption" (docs/backup.md).

**Showed as:** A job is started from bash, and the terminal is closed, as when ssh is cut off. In 3 of 10 tries `after` did not run, so what `before` stopped stayed stopped. After a single SIGHUP it always ran.

**Cause:** A hangup brings two signals: bash passes its own on, and the kernel sends one to the foreground group when bash ends. `Main` in `internal/cli/root.go` lets any second signal kill the program. The second also reaches `after` if that has begun, since `runToEnd` leaves it in the backup's process group.

**Fix:** Once a signal has come, the backup and `after` ignore SIGHUP. My first try did that at once, and 1 of 30 hangups still skipped `after`. Go's runtime seems to die of a signal from the kernel that it is handling just then. So after a hangup, `after` waits a second. Making the whole backup wait [was a mistake](hangup-saves-half-a-piped-dump.md).

**Cost:** That second.

**Test:** `TestTheScriptAfterOutlastsAHangupAndItsReader`.
