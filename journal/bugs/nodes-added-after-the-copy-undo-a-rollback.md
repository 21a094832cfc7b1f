# A site that was rolled back loses its new backups if nodes that were added after the copy start first

**Found by:** A model that wrote none of the code, testing rollbacks. Only a line of its report was kept, so this is the case that was rebuilt from it.

**Kind:** loss

**Promise:** The record of a confirmed backup survives any number of crashes (docs/promises.md).

**Showed as:** In a Go test, three nodes were copied, and the site grew to seven. The three went back to the copies, and committed more. After a power cut the four added nodes started first, and ran as a site. Each of the three was told to give up its disk.

**Cause:** `serveJoin` answered `Diverged` to every member whose state was not in the leader's history. Only a cold start looked for rivals.

**Fix:** The leader applies [the same rule](rollback-past-a-recovery-is-undone.md). Rivals keep their data and wait, and `status` names both ways on.

**Test:** `TestNodesAddedAfterTheCopyDoNotUndoWhatARolledBackSiteHasCommitted`.

**Cost:** The site runs without those nodes until an operator chooses.
