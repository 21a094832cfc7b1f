# What only a long drill finds

The drill of 30 minutes with every fault (seed 270105) had [never passed](final-check.md). These runs had five cores
for 12 nodes or a few more, the links and the checker, and used nearly all of them. Builds and tests shared those cores at
times, and the nodes' disks were in memory. No limit, timing or seed was changed. The workload got harder after the
first run: the database now gets scattered edits, so that sites store patches.

| Build | Load | Backups | Restores | Faults | Violations |
|---|---|---|---|---|---|
| 044eaa8 | 17 min, stopped | 6,323 | 1,314 | 179 | **2**: `gc` gave no reply |
| c4c30c8 | 27 min | 7,104 | 1,530 | 314 | **10**: a rebuilt site was seconds late to agree |
| 07be033 | 30 min, and the final checks | 8,936 | 2,497 | 374 | **2**: `gc` gave no reply at a site that was being rebuilt |

**So it has still not passed.** The last cause is addressed in da6bdfe, which has had only a drill of two minutes. A fourth run, on 5c60a32, was
stopped after five minutes to make way for 07be033. With `--with`, two short drills passed: four minutes of seed 31 (4,223 backups, 37 faults), and
two of seed 41 on da6bdfe (1,489 backups, 31 faults, a site added). Only the first reached `retire`, once.

No run returned wrong bytes, lost a snapshot or crashed a node. Every violation was something that took too long, and
each cause grew with the age of the mesh.

## `gc` gave no reply within a minute

I expected manifest fetches hanging on cut links, and had planned a timeout for them. A stopwatch for each step (now in the
`collected` log line) showed three other causes first.

| Cause | Evidence | Fix |
|---|---|---|
| A site that is always receiving held one pin for ten minutes, so no pack was dropped, and none merged | Nodes had 4,100 to 5,700 shard files. A collection took 97 s. One at a site that had just merged its packs took 6.6 s. | The pin's start follows the oldest backup that is still arriving |
| `gc` gives the other sites two seconds to release, and each release of its own began them again | 18 to 25 s in that step. In a test with steady expiry it never ended. | The two seconds begin once |
| Small packs were weighed and repaired one at a time, and a serving node rests between them | An emptied node took 67 s to refill | Small packs go side by side, by weight |

For the pin I first thought of turning it every second. That would have left a long backup's offered chunks with no
protection. Chunks of a snapshot that the catalog knows need no pin at all, since collection marks them, so only offers count.

| Seed 270105 | `gc` calls | Median | No reply in 60 s | Of those, with no fault to excuse it |
|---|---|---|---|---|
| 044eaa8 | 129 | 18 s | 7 | 2 |
| c4c30c8 | 205 | 13 s | 8 | 0 |
| 07be033 | 266 | 16 s | 14 | 2 |

Most calls that still take a minute span several restarts of their site, and each restart begins the collection again. The two with no
excuse came a minute after their site was destroyed. Those collections spent 12 to 25 s fetching manifests that replication was fetching too,
and 21 to 39 s marking. An attempt also failed whenever a snapshot was listed just after the walk had missed its manifest. Now `gc` reports that the site
must catch up first, if 1,000 manifests are on their way, and walks such a snapshot again. The first change has a test; the second has none of its own.

The 42 of 152 [seen earlier](final-check.md#earlier-checks) were with other faults and 16 cores, so they don't compare.

My first test of the pin passed without the fix, because it collected before the transfer had been pinned.

## A destroyed site took 100 s to read the catalog

At 27 minutes two sites were destroyed, and one missed the two minutes for agreeing by ten snapshots of 5,256. It
looked like the slow fetching that had failed the drill before. But its log showed it dialling, for 80 s, a node that had been removed: it
had not yet reached that record in the history.

My first two benchmarks did not reproduce it. 30,000 records of one site in 300 logs took 9.6 s, and 18,000 that three sites had
interleaved took 5.2 s. It took a site that had lost its own logs, with releases in them:

| `BenchmarkRebuild` in `internal/mesh/gossip`, one run each | 12,000 records | 33,000 | Times that each was sent |
|---|---|---|---|
| Before | 6.8 s | 28.5 s | 6.1 |
| After | 2.8 s | 9.7 s | 2.9 |

Three things changed together, and I did not measure them apart:

- A site that is not yet synced may free nothing, yet each batch went through up to 1,000 of its released lives to see.
- A link stopped relaying a site's records on seeing duplicates. Each record then waited for one on another link. A peer that is 4,096
  records behind now gets everything from everyone, which costs bytes and saves commits.
- A request gave up after a second in the queue, and all behind it were sent again. It now waits while what it needs keeps coming.

A profile of the same run found a tenth of the nodes' time in choosing a base: with nothing listed, each snapshot read its whole dataset.

Left: a rebuild adds an acknowledgement to the history for each batch of its own old records, some 700 in the benchmark, and
each holds a position for every log there has been.

## Does the drill see a collector's race now?

The collector was again [built without its second mark](drill-findings.md#the-drill-missed-a-bug-that-was-put-there), this time
with no pause added. One site, one host, no faults, no interrupted backups and 40 s, one run each:

| | Collections | Violations |
|---|---|---|
| The usual operations | 16 | 2, for one lost snapshot |
| With `churn` | 8 | 10, for four lost snapshots |

With four sites and faults, about one `gc` in five frees something. The others wait for a manifest from a site that is down, or for the
pin of a killed backup. So races are best hunted with `--sites 1 --faults none --without interrupt --with churn`.
