# A site that was behind gave a removed job back to an agent

**Found by:** A model that wrote none of the code, by reading it.

**Cause:** The agent forgot a job's revision together with the job.

**Fix:** A removal has a revision too, and the agent keeps the last 64.

**Test:** `TestASiteThatIsBehindGivesNoRemovedJobBack` and `TestTheAgentRemembersARemoval`.
