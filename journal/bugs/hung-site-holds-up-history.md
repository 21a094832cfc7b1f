# A site whose transfers hang held up the others' history

Seeds 11 and 56 of the simulation's world `buckets`, of 60, failed: while one site's transfers hung, the other two did not get all of each other's restore points in four minutes.

## Cause

A dump of the scheduler showed the missing point queued behind points that only the hung site had. History waits in three places, and each let go of a stuck snapshot only after 30 to 60 s:

- A gap waits for its middle, once for each level of halving.
- All datasets share 256 places for history.
- A dataset's history waits for its newest snapshot. The hung site went on making newer ones, so that wait began again and again.

Nothing in that is special to buckets, which only make more snapshots. `TestASilentSiteHoldsUpNoHistoryOfTheOthers` has ordinary ones, on virtual time:

| Case | Before | Now |
|---|---|---|
| One dataset of 100 snapshots, 80 of them at the hung site | 300 s | 7.0 s |
| 1,024 datasets of 6 | over 600 s | 6.8 s |
| A new snapshot at the hung site every 20 s | over 600 s | 6.2 s |
| Three a second | over 600 s | 8.6 s |

## The rule

The scheduler judged each snapshot afresh, though it knew within 5 s that the link had stalled. Now a snapshot is *stranded* if every holder in reach has stalled, and nothing waits for a stranded one.

| Option | Verdict |
|---|---|
| Choose a middle whose holder's link works | Tried first, and the seed still failed. It leaves the wait for the newest. |
| Pass each stranded snapshot, and start the next | Rejected by argument. All of the hung site's history would soon be under way. That fills the memory for history, and loses the order of halving. |
| Park all that is stranded, as in a cut | Rejected by argument. The only holder may just be slow to begin, and something must go on asking it. |
| What is under way goes on trying, and history that has not begun is shelved | Chosen. Once the site answered, the four cases ended in 11 to 14 s, against 7 to 63 s before. |
