# `job run --wait` exited 0 although the job failed on a copy of the host

**Found by:** A model that wrote none of the code, by reading it.

**Cause:** A node kept only the host's last poll, and the command one run for each host.

**Fix:** Both go by the agent's process. A request counts as an agent's run from the moment that the node hands it out.

**Test:** `TestAJobIsAwaitedOnEachCopyOfAHost`.
