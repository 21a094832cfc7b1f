# Why `gc` is slow in the drill, and whether space leaks

[Earlier drills](core-recording.md) saw `gc` take over a minute, and space that did not return after 10,000 expiries. Two shorter ones looked for the causes, on six cores of a machine whose load reached 270:

```sh
meshvault-lab drill --seed 430852 --sites 3 --nodes 3 --disks 2 --hosts 3 --faults all \
    --with policy,churn,locks,buckets,failures --duration 6m
```

| Run | Backups | Faults | Shards left at each site | Violations |
|---|---|---|---|---|
| First | 1,077 | 51 | 36 KB, 36 KB and 21 MB | A slow `gc`, and those 21 MB |
| After the two changes below | 1,410 | 53 | 36 KB each, within 25 s | A slow `gc`, a GET that timed out while the site's nodes could not reach each other in time, and a `--wait-for all` whose snapshot had been moved to the trash |

## Space

Neither run shows a leak. The site with 21 MB had two packs, and knew ten restore points that no site had whole. They were held, as those of a clash are, so the drill's `forget` had been refused, and collection keeps what is left of such snapshots.
The drill now removes those holds. That the two packs were theirs was not checked chunk by chunk.

The earlier run spent 121 s in its step `release`. Two causes of that are fixed: [the walk of each chain](bugs/emptying-long-history-stops-the-site.md), and [a wait without a bound](bugs/gc-never-leaves-release.md). A drill of that size was not repeated.

## Time

In the first run no step was stuck. The waits for cut-off sites and for running backups add up:

| Step | Seconds in the slowest collections |
|---|---|
| Catching up with other sites, and releasing | 2 to 9 |
| Waiting for pins, twice | 2 to 5 |
| Marking | 8 to 21 |
| Fetching and covering the manifests of snapshots on their way | 5 to 22 |

A `gc` that comes during another operator's collection waits for that, and then for its own. Two collections of 30 s make the minute.

A collection also waited for manifests for as long as it had marked, so a busy site paid for its slow mark twice. Only work beyond a minute now earns more patience (`TestOnlyALongMarkMakesACollectionWaitLongerForOtherSites`). That was not enough.
Letting the second operator share the first collection was rejected, since it would not free what that operator had just forgotten.

[Later drills](core-recording.md#with-the-oldest-snapshots-freed-first) found two more causes, and one of them explains the space that came late.

## Taking out the fixed waits

| Change | Gain by itself |
|---|---|
| Once its operators have waited ten seconds, a collection waits no more for other sites or pins | With a new leader every second and a site cut off, `gc` ends within 20 s. It took over a minute, with no bound |
| The first wait for pins counts from the operator's call. The second runs beside the second mark, and ends unless a pin holds up the sweep | Up to 2 s beside ordinary backups |
| An operator's collection that has yet to choose packs begins again, once, for a second operator | The second waits for one collection in place of two. The first pays up to one more mark |
| A walk raises its marks in one round of calls, and not at each level | 60 small snapshots: from 63 calls to at most 9, and from 180 to at most 9 in the second mark |
| A manifest's fetch ends when its holders go out of reach, and otherwise outlasts the wait | Not measured apart |
| An operator's patience for manifests follows the store's size, and not how long the mark took | None in time |

Sharing a collection, which I had rejected above, works if it begins again. Putting marks off is safe only if no node is remembered as walked before they are raised, which `TestAWalkWhoseMarksWereRefusedIsNotRemembered` checks.

The drill above then ran for four minutes with each build, on the same six cores and mostly at the same time, at a load of 130 to 300. The later build has other changes of that day too. Each is one run.

| | Before | After |
|---|---|---|
| Calls of `gc` during the faults | 24 | 30 |
| Their median; the longest, s | 28.5; two ran into the limit of 60 | 19.8; 41.5 |
| Collections: the 90th percentile; the longest, s | 36.8; 55.8 | 20.6; 31.4 |
| A collection's mean seconds in `release`; the two marks; waiting for pins | 3.6; 5.2; 2.5 | 2.3; 3.0; 1.6 |
| Violations | I stopped it before its last checks | None |

**The 30-minute drill has not been run with these changes.** Its catalog is ten times as large, and each mark still reads all of that on the leader.
