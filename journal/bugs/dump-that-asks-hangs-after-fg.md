# A dump that asked for a password stayed stopped after `fg`

**Found by** a model that wrote none of the code.

**Showed as** a backup, started with `&`, that waited for ever.

**Cause.** [An earlier fix](stopped-backup-leaves-its-dump-running.md) put the dump in a process group that the shell does not know.

**Fix.** With any terminal, the dump stays in the shell's job.

**Test.** `TestACommandInTheBackgroundOfATerminalStaysInTheShellsJob`.

**Cost.** There a signal to the backup alone ends the dump, but not its children. A `before` script that starts in the background still can't ask.
