# A frozen or hung state folder stopped the whole agent

**Found by:** A model that wrote none of the code.

**How it showed:** With the file system frozen, no job started, and the agent stopped polling.

**Cause:** The agent wrote its state under its one lock, with no limit. No recent fix caused it.

**Fix:** One goroutine writes the latest state. The agent waits ten seconds for it, and not at all while an earlier write hangs. A run waits as long for its lock's file.

**Test:** `TestAFolderThatHangsHoldsTheAgentUpOnlyOnce`.

**Cost:** While the folder hangs, a restart may repeat a run, and a run may have no lock against one that has outlived its agent.
