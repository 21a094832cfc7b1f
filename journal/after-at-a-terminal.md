# Running `after` at a terminal

A job's `after` script should outlast Ctrl-C and a hang-up, which go to the terminal's foreground group. It must also be able to ask for a password, which only that group may do.

| Option | What came of it |
|---|---|
| Ignore the signals in the script | Built, and undone. A service that it restarts ignores them for life. |
| Turn off the terminal's Ctrl-C | Built, and undone. It caused [two faults, and left a third](bugs/after-spoils-the-terminal.md). |
| A session of its own, and no more | Not built. With no `/dev/tty`, neither `sudo` nor `ssh` could ask. |
| A group of its own, which is lent the terminal when the kernel stops it for asking | Built, and undone. It caused [five faults](bugs/after-cannot-always-borrow-the-terminal.md), among them a hang. |
| The same, with a helper in the group that reports stops and signals | Not built. It would mend two of the five. |
| A group of its own only where there is no terminal | Release 0.5. At a terminal, Ctrl-C or a hang-up ended the script halfway. |
| **A session of its own, with a terminal of its own** | Chosen. |

The loan took 147 lines, and passed trials by hand with `sudo` and `ssh-keygen`. The wrong guess was that every program which asks is stopped, and its group's leader with it. Nor did anything show when a question was over.

A pseudo-terminal does show that: its master reports a hang-up while nobody has the other end open. So the job relays only while the script has `/dev/tty` open, and what is typed ahead stays for the shell.
The user's terminal takes only the script's modes for echo and lines, and keeps its keys. No process is stopped, and no foreground group changes, which is where the loan's faults came from.

The script can't lead that session. When a leader ends, the kernel hangs up the foreground group, and so would end a service that the script has started with `&`. A second process of Meshvault's leads it, and takes the foreground before it ends.
That first failed after a second Ctrl-C had killed the job: the terminal was gone, and the kernel still remembered the group. The leader now takes a new terminal then.

It was tried under an interactive bash with `ssh-keygen` and Python's `getpass`, but not with `sudo`.

## What it costs

About 250 lines, and one more process at a terminal. Ctrl-C ends a script that hangs or asks [only if the user insists](bugs/after-that-hangs-cannot-be-ended.md).
`sudo` remembers a password for one terminal, so it should ask again in `after`. A job in the background does not stop for a question, but waits for `fg`. Outside Linux, the script has no terminal.
