# A checkpoint stalled a rebuilt site for minutes

**Found by** the drill, seed 430852, in which a rebuilding site's leader fell behind its own log. That run was not profiled, so the cause is from a catalog in memory.

**Showed as** a replay of 1,200 freed snapshots that took 224 s if a checkpoint followed them, and 0.7 s if none did. Freeing them in a random order took 38 s, and oldest first 1.4 s.

**Cause.** A rebuilt site frees nothing until a checkpoint's pages end the lives, log by log. Where sites build on each other's snapshots, that links each of the rest to all its elders.
[Freeing the oldest first](freeing-a-braided-history-stalls-the-site.md) had mended only one of the ways to get there.

**Fix.** A snapshot that has inherited more than eight links drops those that its others imply. So the order no longer matters, and a replay of 2,400 took 6 s on a busy machine.
What is left is a history that sites could have written, with the same ancestry. Parents stay linked, and a history with fewer links is as before.

**What was rejected.** Putting off the ends until the last page would show the gone snapshots as trash, which a rebuilding site fetches. Looking only two steps back would miss the links of a site that writes more often than the others.

**Test.** `TestABraidedHistoryThatIsFreedInAnyOrderKeepsItsAncestryAndFewLinks`.

**Cost.** Up to 256 reads for a snapshot with that many links, when one of them is freed. Sites may then differ in their links, though not in the ancestry. It needs format 5.
