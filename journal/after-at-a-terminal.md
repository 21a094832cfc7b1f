# Running `after` at a terminal

A job's `after` script must outlast Ctrl-C and a hang-up, which go to the terminal's foreground group. It should also be able to ask for a password, which only that group may do.

| Option | What came of it |
|---|---|
| Ignore the signals in the script | Shipped, and undone. A service that it restarts ignores them for life. |
| Turn off the terminal's Ctrl-C | Shipped, and undone. It caused [two faults, and left a third](bugs/after-spoils-the-terminal.md). |
| A session of its own | Not built. With no `/dev/tty`, neither `sudo` nor `ssh` could ask. |
| A group of its own, which is lent the terminal when the kernel stops it for asking | Chosen, on Linux. |

The backup takes the terminal back when the echo has gone off and on again, or when the script ends. I dropped the idea of taking it back after a moment: `ssh` reads a visible answer byte by byte, and would start again after the first.

I tried it under an interactive bash with `sudo` 1.9.13 and `ssh-keygen`: with a wrong password, Ctrl-C and Ctrl-Z at the prompt, Ctrl-C and a hang-up after it, `&` and `fg`, a pipe, and `$(...)`. These needed care:

- Within `$(...)`, bash ignores the terminal's stops, so the script would get an error where it should stop.
- After Ctrl-C, `sudo` turns the echo on before the script dies. So the run is interrupted whenever a script that has asked dies of that signal.
- If the backup's shell has left, nobody can lend the terminal. A script that asks then gets SIGTERM, since it would wait for good.

## What is left

- A script keeps the terminal after a visible answer, so Ctrl-C or a hang-up can end it (`TestKnownBugCtrlCEndsACommandThatHasAskedForAVisibleAnswer`).
- A program that won't wait for the terminal can't ask (`TestKnownBugACommandThatWillNotWaitForTheTerminalCannotAsk`). `sudo` with `timestamp_timeout=0` is one, and it worked before. I accepted that: a nightly job can't ask anyway, while any job that is run by hand can meet a hang-up.
