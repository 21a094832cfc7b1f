# An `after` script that hung could not be ended

**Found by:** A model that wrote none of the code, listing the limits that were really bugs.

**Showed as:** One Ctrl-C did nothing, and a second ended the backup and left the script running. On Windows, a hook before that hung was never stopped, and any other hook's children ran on.

**Cause:** [The script has a session of its own](../after-at-a-terminal.md), so that no stray Ctrl-C leaves a source frozen. Nothing took that key's place.

**Fix:** The first Ctrl-C during the script says that the backup waits for it. One that comes at least a second later ends the script and its group, and the backup fails. Keys that are pressed in a row thus end nothing. On Windows each command is put in a job object, which is terminated.

**Test:** `TestACommandThatRunsThroughEndsIfTheUserInsists` in `internal/host/script`. The code for Windows was compiled, and not run.

**Cost:** None.
