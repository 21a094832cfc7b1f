# The first Ctrl-C killed a job's `after` script

**Found by** a model that wrote none of the code, testing the tools of operators.

**Showed as** a database that stayed frozen, when Ctrl-C came while `after` ran. A Ctrl-C a moment earlier let it run to its end.

**Cause.** The script was in the backup's process group, so each signal to that group reached it.

**Fix.** With no terminal the script has a group of its own. At a terminal it stays in the shell's job, where it can ask for a password, and on Linux the terminal's Ctrl-C is off meanwhile.

The first fix had the script ignore SIGINT and SIGHUP. Another such model found that a service which it restarts then ignores them for life.

**Test.** `TestAnInterruptedJobDoesNotEndACommandThatRunsThrough`.

**Cost.** At a terminal it takes Ctrl-\\ to end an `after` script that hangs. A hang-up of the terminal still ends it (`clients/hang-up-ends-the-after-script`).

**What is left.** That model then found two faults of the second fix. Ctrl-C during `after` is lost, so the next job starts (`clients/ctrl-c-during-after-is-lost`). A backup that is killed then leaves the terminal without Ctrl-C (`clients/killed-after-leaves-ctrl-c-off`). The fix stays, since a frozen database is worse.
A group of its own at a terminal too would end both. It needs a shell's handling of stopped jobs, to let the script ask for a password, and was not built.
