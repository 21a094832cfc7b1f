# Emptying looks only at a bucket's newest restore points

## The problem

Removed versions leave a bucket's tree once every member lists a restore point that has them. The leader looked for the newest such point at each change of the bucket.
A site that is being rebuilt lists none, so each look read and decoded all points, those in the trash too. In [a long drill](core-recording.md#with-profiles-of-every-node) that took 13% of the other sites' processor time.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| An index of the points that each site lists, as seals have | It is exact, but needs a new table, and so a format and a migration |
| The leader keeps the points in memory, and reads again those that have changed | Buckets are tended at once from states of different ages, so the cache needs its own order. Each look still walks all points |
| Rest after a long look | It caps the share, but each look still grows with the points, and holds up the bucket's merges |
| **Read only the newest 32 points** | Chosen. The leader already reads seals like that |

Any point that every member lists is safe, so the limit can only delay emptying. That happens while a member lacks all of the newest 32, which is over a day of hourly points.
The removed versions then stay in the tree until that member has caught up, or until every member has freed a point that has them.

## What it gains

With 10,000 points that a member lacks, a look reads 33 of them (`TestEmptyingReadsOnlyRecentPoints`). The long drill was not profiled again.
