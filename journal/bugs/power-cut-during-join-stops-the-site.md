# After a power cut while an empty node catches up, the site waits for disks that were replaced long ago, and refuses the `node recover` that it asks for

**Found by:** A model that wrote none of the code, testing the core.

**Kind:** hang

**Promise:** After a power cut the nodes start in any order, and a site that has all its voters comes back (docs/runbook.md). A site gets healthy by itself after faults end.

**Showed as:** In a site of three, s0-2 had once got a new disk. Later s0-1 got one, and all nodes were killed 0.1 s after it had joined. All three started again on their own disks, but the site got no leader:
"its last commits may be only on the disk of s0-1, s0-2; ... run: meshvault node recover --without s0-1,s0-2". That command exits 1 with "node s0-1 is running on its own disk".
A random run met the same in a site of six just after `node add`, where the site waited for nodes that had been drained and removed. The moment lasts while the node has the log but has not applied it.

**Cause:** `newRun` in `consensus/run.go` takes every membership in the unapplied part of the log for one that may be in force. For a node that is replaying the log, those go back to its start.
If that node has the best log, which among equal ones is the first by name, `planColdStart` needs the voters of each of them, on the disks that they had then.
`Group.Recover` checks the names against the latest membership, in which those nodes are running.

**Fix:** A leader proposes a change of the membership only once it has applied the one before. So a log shows that everything up to its last change but one is committed, and a run applies that much before it waits (`surelyCommitted`).
A founding entry shows nothing. The rules of a cold start are as they were: the node is merely in a state that it could have reached before the power cut.
`node recover` also accepts a running node whose earlier disk some node says it is waiting for, so it cannot refuse what `status` asks for.

**Test:** `TestAPowerCutWhileAnEmptyNodeReplaysTheLog`

**Cost:** Such a node applies its log before it answers its peers.
