# An interrupted dump's children outlived the `after` script

**Found by:** A model that wrote none of the code.

**Kind:** promise

**Promise:** The `after` script runs after the backup, even an interrupted one.

**Showed as:** The dump command's traps never ran, and its children went on while `after` undid their set-up.

**Cause:** Only the command itself was ended, and with SIGKILL. The `before` script had other code.

**Fix:** Both now start through `script.Start`. It ends the whole process group with SIGTERM, and waits for it. In the foreground of a terminal it ends only the command, and Ctrl-C reaches the rest.

**Test:** `TestAnInterruptedCommandCleansUpBeforeItsStreamIsClosed`.

**Cost:** An interrupted backup waits up to 10 s for its command before it kills it.
