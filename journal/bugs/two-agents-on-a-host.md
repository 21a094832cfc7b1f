# An agent that was started by hand ran each job beside the service

**Found by:** A model that wrote none of the code, testing central jobs.

**Showed as:** Both ran the same hooks at once.

**Cause:** The lock was in the folder of the state, and the service has another than root's shell.

**Fix:** There is also a lock beside the profile.

**Test:** `TestAHostHasOneAgentAndItsDeathShows` in `test/e2e`.

**Cost:** Copies of a profile, and one in a read-only folder, still allow two agents.
