# A batch stayed on a slow link

**Found by** a model that wrote none of the code. [Batches](../batches-of-snapshots.md) had caused it half an hour before, and no release has it.

**Showed as** a site that listed none of eight snapshots a minute after another site had them all on a fast link. Their origin's link was capped at 1 Mbit/s.

**Cause.** A batch kept the holders that it began with.

**Fix.** While it waits, a batch takes on each site that lists all of it. After ten seconds it ends at its next listing, and the rest join new batches by their present holders. Only snapshots with the very same holders share one.

**Test.** `TestABatchLeavesASlowLinkOnceAnotherSiteHasItAll`. On real nodes all eight now come within a second.

**Cost.** None that was measured.
