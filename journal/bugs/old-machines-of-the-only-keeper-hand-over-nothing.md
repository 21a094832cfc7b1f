# The old machines of the only keeper handed over nothing

**Found by** a model that wrote none of the code.

**Showed as** "keep them running" without end, while `site lost` listed a snapshot that was whole on those machines.

**Cause.** Old machines offered their snapshots only if another site that is a keeper was in contact, and waited for that site's copy. Their own site's new machines did not count, since the catalog has one listing for a site, whichever machines made it.

**Fix.** For hosts that have no other keeper, the old machines ask the new ones which snapshots they list and can read. They offer the rest, and are done when there is none. If the new machines do not answer, nothing counts as copied.

**Test.** `TestOldMachinesOfTheOnlyKeeperHandOverToTheNewOnes`.

**Cost.** Each look of the old machines sends the IDs of those snapshots, 32 bytes each.
