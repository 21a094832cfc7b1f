# The first Ctrl-C killed a job's `after` script

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a database that stayed frozen, when Ctrl-C came while `after` ran. A Ctrl-C a moment earlier let it run to its end.

**Cause.** The script was in the backup's process group, so each signal to that group reached it.

**Fix.** With no terminal the script has a process group of its own. At a terminal the bug is open: [three fixes caused bugs of their own](../after-at-a-terminal.md).

**Test.** `TestWithoutATerminalAnInterruptedJobDoesNotEndACommandThatRunsThrough`, and `TestKnownBugAtATerminalCtrlCOrAHangUpEndsACommandThatRunsThrough`.

**Cost.** With no terminal, a signal to the backup's group does not end an `after` script that hangs.
