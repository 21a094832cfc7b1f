# A commit that was sent into a cut line became `latest` after the next backup

**Found by** a model that wrote none of the code, trying to break [the check for callers that have hung up](interrupted-backup-becomes-latest.md).

**Showed as** `dump latest` giving older bytes, after a cut of ten seconds, Ctrl-C and a second run.

**Cause.** The host's kernel sent the commit again when the process was long gone, and the end of the connection only after it.

**Fix.** The sockets of hosts and operators drop what is unsent when they close.

**Test.** `TestOnlyANodesSocketGoesOnSendingOnceItIsClosed`.

**Cost.** Their connections end with a reset, [which can be lost](lost-reset-lets-an-interrupted-backup-become-latest.md). If the line is down as a command ends, its pin stays until the lease runs out: `gc` then freed nothing for 22 to 39 s.
