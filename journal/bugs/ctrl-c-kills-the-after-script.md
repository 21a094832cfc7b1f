# The first Ctrl-C killed a job's `after` script

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a database that stayed frozen, when Ctrl-C came while `after` ran. A Ctrl-C a moment earlier let it run to its end.

**Cause.** The script was in the backup's process group, so each signal to that group reached it.

**Fix.** With no terminal the script has a group of its own. At a terminal it stays in the shell's job, where it can ask for a password, and ignores SIGINT and SIGHUP.

**Test.** `TestASignalToTheJobDoesNotEndACommandThatRunsThrough`.

**Cost.** At a terminal it takes Ctrl-\\ to end an `after` script that hangs. `timeout` at a terminal still ends it, since a service that the script starts must not inherit an ignored SIGTERM.
