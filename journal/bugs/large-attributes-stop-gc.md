# One snapshot of files with large attributes stopped collection

**Found by** a model that wrote none of the code, testing replication.

**Showed as** a `gc` that failed with "the chunks asked for total 180071982 bytes", after a backup of 200 files with 900 KB of attributes each.

**Cause.** Walks read manifest nodes by the hundred, and can't know their sizes beforehand. A node may have 1 MiB, and one read returns at most 128 MiB.

**Fix.** The store's source of manifest nodes, which every walk uses, splits a read that is too large. The store refuses that before it reads anything.

**Test.** `TestAWalkMayAskForMoreLargeNodesThanOneReadHolds`.

**Cost.** A walk of such a snapshot holds its whole batch in memory: up to 256 MiB for a collection or a check.
