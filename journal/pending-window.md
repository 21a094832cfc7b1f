# A leader holds a window of the backlog

## The problem

A new leader read every pending snapshot before it fetched anything, and loaded each three times. That took 45 s for 144,000 ([four-writing-sites](four-writing-sites.md)), which is 3.5 minutes for 660,000.
It then held about 2 KB for each. A second loop read all of them again whenever the catalog had changed, at most every five minutes.

## The design

The scheduler holds each job's newest snapshot, every seal, and about 4,096 snapshots of history. For the other history it has one row of totals a dataset, so `status` and the estimate of the night's end still count it.

| Step | Reads | When |
|---|---|---|
| Follow | Each snapshot that becomes pending | Always, unless over 4,096 are waiting to be read. Those are skipped |
| Newest | One snapshot a dataset, 256 datasets at a time | After a skip, and so at the start of a term during a backlog. Fetching begins with the first page |
| Count | Each dataset once, buckets first | After that, beside the fetching. It finds the newest of a dataset's other jobs |
| Refill | Whole datasets, until the window is full | When under half a window of history can start |
| Recount | The datasets that have totals, or a job with no newest | After a change of the catalog, in 1% of the time |

Once two windows are held, as while a catalog arrives oldest first, the scheduler cuts back to one. It keeps what can start before what waits for a newer snapshot, and that before what no site in reach has.
Up to two windows, a leader that has followed the backlog holds what it held before.

## Options

| Option | Why not |
|---|---|
| An index of pending snapshots by dataset | It needs a format, and a pass over old catalogs. The index of datasets already says which rows are visible |
| Read the pending index backwards | The last 12,000 rows are most datasets' newest, but a snapshot that was lost and is pending again breaks that order. Telling a job's newest then reads its dataset once for each row |
| Refill only the datasets whose newest snapshot has arrived | A dataset that is backed up every minute always has one on its way, so its history would never come. They are only preferred |
| Keep all that is out of reach, since it is cheap to wake | A site that is cut off with 4,096 snapshots would then fill the window, and stop all other history |

Only the chosen design was built.

## Figures

`go test ./internal/mesh/replicate -run - -bench NewLeader -benchtime 1x` has 12,000 hosts, one node a site, and plans that never come. Each figure is from one run, on eight cores of a machine whose load was 130 to 300 on 32.

| Pending | First request, s | All are counted, s | Heap gained, MB |
|---|---|---|---|
| 12,000, all of them newest | 0.09 | 6.8 | 36 |
| 660,000 | **0.39** | 578 | 77 |

The time is from the start of a term, without the election. At 2 KB each, 660,000 would have taken 1.3 GB. The old code was not run in this benchmark.

In the scheduler's own simulation, 2,000 snapshots through a window of 128 drain within 1.02 times the link's bound, and each segment is sent once.

## What it costs

- **History is halved a few datasets at a time.** Before, every dataset got its middle night before any got a second one.
- The first count still loads each pending snapshot twice, in the background. Until it ends, the night has no estimate, and a dataset's second job may wait behind history that has started. The loop that stores buckets' lists of keys also reads all once a term.
- Memory still follows the largest dataset, which is refilled whole, and a bucket's seals, which are fetched oldest first.
- History that was left out while no site had it is tried again when a link returns, or else within five minutes. It used to be woken by the record that named a holder.
- An offer is a delta against its parent, and is useless if that is missing. The scheduler knew that from holding the parent, and now has a flag for a parent that it does not hold.

**A mistake.** At first, parked history that was left out just after a link had returned waited ten seconds for nothing. It now waits only if it still has no holder in reach.
