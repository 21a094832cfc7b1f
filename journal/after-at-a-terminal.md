# Running `after` at a terminal

A job's `after` script should outlast Ctrl-C and a hang-up, which go to the terminal's foreground group. It must also be able to ask for a password, which only that group may do.

| Option | What came of it |
|---|---|
| Ignore the signals in the script | Built, and undone. A service that it restarts ignores them for life. |
| Turn off the terminal's Ctrl-C | Built, and undone. It caused [two faults, and left a third](bugs/after-spoils-the-terminal.md). |
| A session of its own | Not built. With no `/dev/tty`, neither `sudo` nor `ssh` could ask. |
| A group of its own, which is lent the terminal when the kernel stops it for asking | Built, and undone. It caused [five faults](bugs/after-cannot-always-borrow-the-terminal.md), among them a hang. |
| The same, with a helper in the group that reports stops and signals | Not built. It would mend two of the five. |
| A group of its own only where there is no terminal | Chosen. At a terminal that is what release 0.4 does. |

The loan took 147 lines, and passed trials by hand with `sudo` and `ssh-keygen`. The wrong guess was that every program which asks is stopped, and its group's leader with it. Nor does anything show when a question is over: watching the echo misses a quick answer, and a visible one.

Going back to the turned-off key would have kept Ctrl-C from the script, but also from the run, and from the terminal after a kill. The release has neither fault. The choice breaks nothing that works there, and still guards jobs that run from a timer, which are most.

## What is left

At a terminal, Ctrl-C or a hang-up during `after` ends it halfway (`TestKnownBugAtATerminalCtrlCOrAHangUpEndsACommandThatRunsThrough`). One that comes earlier lets it run to its end.
