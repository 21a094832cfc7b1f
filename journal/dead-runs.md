# Ending the hooks of a run that has died

A run's process held the job's lock, started the hooks and ran the hook after. When it was killed, as for lack of memory, [its source stayed frozen and its hook ran on](bugs/killed-run-skips-after-and-doubles-before.md).

| Option | Why not |
|---|---|
| The agent runs the hooks itself | It only moves the problem to the agent's death. It would also keep an old program's code for hooks after an upgrade. |
| A guardian process for each run | `pkill -9 meshvault`, the end of a control group and a power cut take it too. |
| The hooks inherit the lock | A service that a hook starts would keep the job from ever running again. |
| Only a file that says what is owed | The hook before may have frozen that very file system, or filled it. |
| Only the notes that the run sends its agent | Both may die. |
| **A debt, in both the notes and a file** | Chosen. |

Only the chosen one was built. The debt has the job's version, the run's session and, once it has started, the process of the hook after. Whoever next has the job's lock settles it: a process that the agent starts for that, or the next run.

Killing the dead run's whole session was the first idea. That would end a helper which a finished hook has left for the hook after to stop, and that hook might then fail before it thaws anything. So only groups whose leader still runs are ended. A session's ID may have passed to another, so a member must have the job's `MESHVAULT_JOB`.

The process that settles does not wait for the lock of a run that the agent has seen die. The kernel keeps that lock while a thread waits for a frozen disk, which only the hook after would thaw. Such a process never returns to its code, so it can't commit.

The first version lost data. A job that saves `/` saves its own debt, so a restored host ran the hook after, which [deleted the restored dump](bugs/restored-host-runs-the-hook-after.md). A hook after that restarts the host would also have run at every start. It is now not repeated across a restart.

## What it costs

A run with hooks syncs a small file three times. If the hook after has begun, and nobody has seen it end, it runs again: twice is safer than never. Outside Linux the hook after runs, but a hook that the dead run has left is not found. A job in a config file has no agent, and still skips `after` in a crash.
