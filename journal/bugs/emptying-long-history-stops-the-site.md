# Releasing a long history took time by the square of its length, and stopped the site

**Found by** a model that wrote none of the code, testing under stress.

**Showed as** 8.9 s in one entry of the log to empty a trash of 1,600 snapshots of a forgotten job. All backups waited meanwhile.

**Cause.** Each snapshot walked its own chain of successors to the end. So did the listing of the trash, the search for stranded snapshots, the freeing after a restart, and a full site's releases.
If the last successor was lost and another job built on it, each step also walked all descendants. A test with 900 such snapshots did not end in ten minutes.

**Fix.** All these walks go through `viewer.recall`, which remembers the answer from each snapshot on during one pass. The script's 1,600 snapshots now take 1.3 s of each node's time, and 1.0 s if the job still has a snapshot.

In memory, releasing 1,600 and 16,000 snapshots of a forgotten job reads 25,622 and 256,232 rows, in 0.5 and 2.7 s. Freeing them reads 19,863 and 312,182. Only the longer history is large enough for a checkpoint, which that figure includes.

That alone would still walk a week's trash for each single release, which a job that runs every five minutes makes all day. So from format 5 on, a release leaves its successor a short cut to where the chain ended. An undelete deletes the dataset's short cuts.
Asking only the dataset's head was [tried before](release-walks-every-chain.md), and fails for siblings and for several jobs.

**Test.** `TestTheWorkOnAHistoryGrowsNoFasterThanItsLength` counts the rows that are read for seven shapes of history. `TestASteadyReleaseDoesNotWalkTheTrash` and `TestAChainEndsAtASnapshotThatHasComeBack` cover the short cuts.

**Cost.** A pass keeps about 200 bytes for each snapshot that it has walked. A release writes one more row, which goes with the successor.
