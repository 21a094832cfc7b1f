# A commit that failed before the gate went on counting against its host as if it had been saved

**Found by:** Reading the code. It was then shown on a site in one process.

**Showed as:** After a commit had failed, the next backup of the same data was recorded as adding nothing, and the failed one stayed in `usage` as unfinished. Had the data been sent again, both would have counted against the quota.

**Cause:** The meter settled a backup before the site had read it back and claimed its name. No later backup takes over from a settled one, since that may have been saved and freed again.

**Fix:** The meter settles a backup last, just before the gate.

**Test:** `TestTheNextBackupTakesOverFromACommitThatFailedBeforeTheGate`.

**Cost:** A backup that its quota refuses at the commit has been read back first. One that fails in the gate itself, as when the site loses its majority just then, still counts for the night, because the meter cannot tell it from one that was saved and freed.
