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
