# A hangup makes `backup --stdin` save half a dump

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** Snapshots that are not complete stay hidden, and an interrupted backup exits 130. `--stdin` can't tell that its writer failed, but here the backup itself got the signal first.

**Showed as:** `dump | meshvault backup --stdin` gets SIGHUP half way, as when its terminal closes. The backup commits what it has read, and `latest` is half a dump. With SIGTERM nothing is saved. Neither 308c68d nor 81cd221 has the bug.

**Cause:** `Main` in `internal/cli/root.go` sleeps for a second after SIGHUP before it cancels the command. The same hangup ends the writer, so the backup reads the end of its input and commits within that second.

**Fix:** The command stops at once, and only `after` waits out that second.

**Test:** `TestAHangupStopsACommandBeforeItIsWaitedOut`. A test on real processes also failed without the fix and passed with it, but depended on speed.
