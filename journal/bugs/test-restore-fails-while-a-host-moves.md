# No site could test a host that was moving

**Found by:** A model that wrote none of the code.

**Showed as:** The new keeper said that it could not restore the snapshot, and the site that had it refused.

**Cause:** The site asked whether it keeps the host, and not whether it has the snapshot. The command took "on its way" for a result.

**Fix:** Any site tests what it lists. The command asks the other sites for the rest.

**Test:** `TestEveryCommandMeansTheSameSnapshotsInEveryTwin`, with a backlog, and `TestACopyThatIsDueToBeDroppedGetsNewReadersOnlyIfNoKeeperAnswers`.

**Cost:** None.
