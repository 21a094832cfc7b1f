# A hangup makes `backup --stdin` save half a dump

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** Snapshots that are not complete stay hidden, and an interrupted backup exits 130. `--stdin` can't tell that its writer failed, but here the backup itself got the signal first.

**Showed as:** `dump | meshvault backup --stdin` gets SIGHUP half way, as when its terminal closes. The backup commits what it has read, and `latest` is half a dump. With SIGTERM nothing is saved. Neither 308c68d nor 81cd221 has the bug.

**Cause:** `Main` in `internal/cli/root.go` sleeps for a second after SIGHUP before it cancels the command. The same hangup ends the writer, so the backup reads the end of its input and commits within that second.

**How to avoid it:** Use `--stdin-from-command`.

**Fix:** None tried. Cancel at once, and let only the start of `after` wait until SIGHUP is ignored.
