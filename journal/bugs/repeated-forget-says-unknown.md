# A repeated `forget` said that the snapshot was unknown, although it had taken effect

**Found by:** A seed of the simulation.

**Showed as:** The answer to a `forget` was lost, the snapshot was freed under a trash period of zero, and the repeated call failed.

**Cause:** A site did not tell a snapshot that it had freed from one that it had yet to hear of.

**Fix:** The call names the records that began the snapshots' lives. A site that has read them all passes over what it has freed.

**Test:** `TestARepeatedForgetSucceedsOnceTheSnapshotIsFreed`

**Cost:** None.
