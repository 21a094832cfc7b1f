# `job run` started nothing if the nodes restarted before the agent connected

**Found by:** A model that wrote none of the code.

**Showed as:** A host's line was out for ten seconds, while the nodes were restarted one by one. The command exited 0, and the job never ran.

**Cause:** A request lived only in the memory of the nodes that were up when it was made. One that waited behind a running job likewise lived only in the agent's. No recent fix caused it.

**Fix:** Each site also stores the request in its Raft log, and a node posts what it lacks when an agent greets it. Fetching from the other nodes would not survive a restart of all at once. The agent keeps waiting requests in its state.

**Test:** `test/fixed/run agents/job-run-is-lost-in-a-restart`, and `TestAnAskThatWaitsOutlastsARestart` in `internal/host/agent`.

**Cost:** A new Raft command of format 7, and one entry at each site for each `job run`. The request still lives for 30 seconds.
