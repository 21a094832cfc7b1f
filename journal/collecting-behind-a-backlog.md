# Collecting behind a backlog

## The problem

A snapshot that has yet to arrive is a root, so a mark needs its manifest. From 1,000 such snapshots a site gave up, after it had marked everything else. Below that, each attempt fetched for ten seconds, broke off what was under way, and rested for up to 21 minutes.
After a cut of twelve nights, [the healthy sites collected again after 6 days and the returned one after 11](four-writing-sites.md).

## Two designs

**Fetch the manifests ahead of the data.** The leader keeps a list of wanted manifests and works it off on 64 lanes, whether or not a collection still waits. Each is fetched and marked as its difference from the one before.
An automatic collection waits for as long as any arrive. If it stops, it keeps its marks and goes on when the last has come.

**Let a commit name what it reuses from outside its parent.** A pending snapshot is then covered by its parent's marks and that list. The commit "Try covering a pending snapshot by a list of what it reuses" (8d5261fd) has it.
It makes the list at the committing site and marks with it. I did not carry the list in a record or use it in the sweep, since its test had already decided the matter:

| Chunks of a pending snapshot that the collecting site has, 8 of each | Left with the list | Left with the manifest |
|---|---|---|
| Its parent's | 8 | All |
| Reused at the committing site | 8 | All |
| New at the committing site, and garbage here | **0** | All |
| New there, and already fetched | **0** | All |

The third row is a host that sends the same files to both sides of a cut. The fourth is every transfer that is half done. Both delete chunks that a committed snapshot refers to, against the fifth promise, and lose them if the committing site then dies.
To keep them, the list must name everything that the snapshot adds. That is the manifest's difference again, but in a record, where every node of every site would hold it.

### Priced for Halvard

`BenchmarkMissedNights` fetches twelve nights of a host with 410,000 references that changes 4,096 a night. The manifests are real, and the data would be 268 MB a night.

| For one snapshot | Moved | Stored | As a difference from the last snapshot before the cut |
|---|---|---|---|
| Whole files change | 178 kB | 245 kB | 238 kB |
| Single chunks change, in 64% of the files | 940 kB | 9.2 MB | 1,987 kB |

The rest is computed. Manifests go first in the backlog's share, which is a tenth of a link while fresh data waits.

| | The returned site: 108,000 snapshots, 800 Mbit/s | A healthy site: 36,000, 200 Mbit/s |
|---|---|---|
| Manifests | 19 to 102 GB, in 0.5 to 2.8 h | 6 to 34 GB, in 0.7 to 3.8 h |
| Bytes that would not have crossed anyway | None | None |
| Lists of 32-byte names, if a tenth of the changes are reuse | 1.4 GB, in records | 0.5 GB |
| Lists that keep the promise | 14 GB, in records | 4.7 GB |

The leader took 0.3 to 1.0 s for one manifest, on a machine at five times its capacity, with both sites in one process. At that cost its four cores need 2 to 8 hours for 108,000. So its processors may be the limit, and not the links.
The short list would be ready in minutes and the manifests in hours, but only the manifests keep the promise, and hours are within a day.

**Where it would take longer:** a tenth of a link that an operator has capped. If deltas make a night's data ten times smaller and the cap just fits that, twelve nights' manifests need one to four nights.

## On four sites

This is `test/scale` with 400 hosts that keep 16 snapshots, after a cut of twelve nights. Each row is one run on six shared cores, at a load of 110 to 160. All sampled restores were equal.

A miniature's manifests are most of its bytes, where Halvard's are under 0.4%. So the later runs count a manifest that collection fetches at a hundredth of its size, by two lines in the scheduler that are not in the product.
Data then also arrives sooner, so look at what was still pending.

| Build | Speed | The healthy sites collect, days | The returned site | Pending there then |
|---|---|---|---|---|
| Before | 4000 | 6.9 | Not in 20 | |
| After, with a mistake in those lines | 1000 | 1.75 | 2.9 | 0 |
| After | 1000 | 0.8 by their logs, and 1.8 by the benchmark | **0.85** | 3,700 |

The benchmark counts only a collection that began after the first expiry. One site's began at that very moment, freed 1 MB by day 0.76, and was not counted. Nothing more could expire until the next night.
The speeds differ because a collection took most of a day at 4000. The old build gives up from 1,000 pending at any speed, but I did not run it at 1000.

**My mistake** was to spare manifests the caps but not the backlog's tenth. They then came at the pace of the data, and I first blamed the processors. It does show that this tenth decides the time.
Without those lines the benchmark should gain little, and I did not run that.

## What can go wrong

A difference says nothing of what a tree shares with its base. If the base lacks part of its manifest, the leader therefore has the later tree walked by itself. Workers are unchanged, so older nodes can take part.
`TestADifferenceFromABrokenSnapshotDoesNotCountAsMarked` fails without that rule. The simulation's `unmarked-backlog`, which skips the differences, is found by the first seed of `--world latecomers`.

A manifest whose only holders are out of reach still stops a collection. Nothing else could keep the promise.
