# An `after` script that asked at the terminal could hang, fail or stop the shell's job

**Found by** a model that wrote none of the code, testing [an earlier fix](after-spoils-the-terminal.md). That fix's author had found the last fault.

**Showed as** five faults.

- Under `timeout --foreground`, a script that asked hung past its limit.
- Two backups whose scripts both asked stopped the shell's job, and the password went to the shell.
- After Ctrl-C at the prompt of a script that traps it, the next job started.
- A password that was typed ahead left the script open to Ctrl-C.
- `sudo` with `timestamp_timeout=0` could not ask.

**Cause.** The script had a process group of its own, and was lent the terminal only once that group's leader had stopped.

**Fix.** [The loan is undone](../after-at-a-terminal.md). At a terminal the script stays in the shell's job, as in release 0.4.

**Test.** `TestACommandThatRunsThroughCanUseTheTerminal`.

**Cost.** The fourth fault stays, and is wider: at a terminal, Ctrl-C or a hang-up ends any `after` script that is running.
