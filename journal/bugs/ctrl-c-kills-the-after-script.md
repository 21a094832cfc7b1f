# The first Ctrl-C killed a job's `after` script

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a database that stayed frozen, when Ctrl-C came while `after` ran. A Ctrl-C a moment earlier let it run to its end.

**Cause.** The script was in the backup's process group, so each signal to that group reached it.

**Fix.** The script has a session of its own, and at a terminal a terminal of its own. [Three earlier fixes caused bugs](../after-at-a-terminal.md).

**Test.** `TestWithoutATerminalAnInterruptedJobDoesNotEndACommandThatRunsThrough`, and `TestAtATerminalNeitherCtrlCNorAHangUpEndsACommandThatRunsThrough`.

**Cost.** A signal to the backup's group does not end an `after` script that hangs.
