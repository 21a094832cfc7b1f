# Rot in a page of checksums made repair give up intact data

**Found by** A model that wrote none of the code, testing storage.

**Showed as** With the page of checksums damaged on two nodes and a page of data on the third, 2 to 5 of 9 snapshots were lost.

**Cause** Without its sums every page of a shard counts as rotten. Where too few pages were good, only the data shard's own bytes were tried.

**Fix** Such a page now has versions: its own bytes, and what the other shards make of it. `pack.Cipher.Settle` lets each frame choose those with which it opens. It
first takes the same version of every page, which suits a shard that is wrong throughout, and then tries up to 256 mixtures. Trying whole packs without one or two
shards would have been simpler, but fails when neighbouring pages need different shards. Sums that can't be read used to make the pages count as good, and now get
the same treatment.

**Test** `TestRotInDifferentPagesLosesNothingEvenWithoutTheSums`. `TestABadSectorCostsOnlyItsPage` expected only page 0 to be in doubt when the sums can't be read,
and now expects all.

**Cost** Up to four times a pack's size in memory, while one with three damaged shards is read.
