# The first Ctrl-C killed a job's `after` script

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a database that stayed frozen, when Ctrl-C came while `after` ran. A Ctrl-C a moment earlier let it run to its end.

**Cause.** The script was in the backup's process group, so each signal to that group reached it.

**Fix.** The script has a process group of its own, and [is lent the terminal when it asks](../after-at-a-terminal.md). Two earlier fixes caused bugs of their own.

**Test.** `TestAnInterruptedJobDoesNotEndACommandThatRunsThrough`.

**Cost.** Ctrl-C does not end an `after` script that hangs. A second one ends the backup, and leaves the script running.
