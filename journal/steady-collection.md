# Steady collection

## The problem

Collection was one long run, followed by a rest of ten times its length. `test/scale` shows what comes of that. With its defaults, it has six nodes, 3.6 million chunks in 18,000 packs, 55 snapshots of each host, and a backup that is always open.
Both builds began from one copy of the store after night 54, with days of 10 s before and 12 s after. Each is one run.

| | Nights | Most stored, over live | Freed, over ingest | Copied, over ingest | Sweep, priced for 24 spindles |
|---|---|---|---|---|---|
| Before | 55–85 | 1.36, and rising | 0.00 | 0.77, all in one run | 0.95 h |
| After | 55–64 | 1.05 | 0.66 | 0.24 | 0.80 h |
| | 75–84 | 1.08 | 0.80 | 0.37 | 0.90 h |
| | 95–114 | 1.10, still creeping up | 0.98 | 0.50 | 1.1 h |

The one run before copied 24 nights' ingest and freed a tenth of one. That copying is mostly the miniature's fault, since its packs all counted as small ones to merge. The rest that followed is not.

The machine's load was between 20 and 220, so trust the counts and not the seconds. "After" lacks the blocked filter, the use of idle processors and the sweep by host.

## What outlasts a run

A sweep asked the marks about every chunk, so it could not outlive them. A pin that was open at the wrong moment, or a restart, cost a whole new mark.

| Option | For | Against |
|---|---|---|
| Write the filters to each node's disk | A mark under way would survive too | 512 MiB a node, on disks that may be full. An old copy of a disk has too few marks, which frees live data |
| Store only which packs are condemned | Nothing new | Each sweep needs a mark |
| **Store a bit for each chunk of a condemned pack** | About 50 bytes a pack, in the log, and rolled back with it | One more read of each trailer |

I built only the last. Such a *verdict* stays true because the gate counts no condemned pack: a later snapshot has its own copy elsewhere.
That fails if the other copy is lost. The audit then finds the chunk in the condemned pack, leaves the snapshot listed, and the sweep would drop the last copy.
So any loss voids all verdicts, and the log refuses a drop on a void one. The old sweep had the same hole, for as long as it ran.

## A night at another site

A mark needed the manifest of every pending snapshot, and threw its work away if it lacked one. Now it keeps its marks and notes where the list of pending snapshots ended when it began.
It waits only for those. The second mark does the same from the condemnation on, and then weighs again, which is simpler than storing the choice. A later snapshot is left to the sweep.
A site that never catches up on its oldest snapshots still collects only once it is short of room.

A model that wrote none of the code found that this lost data. A snapshot came after a verdict, and its only holder then lost a pack. The same chunks lay here as queued garbage, and the sweep dropped all 8 of the test.
The mark keeps what a snapshot without a holder needs, but the queue knew of no snapshots. The sweep now [adds what later snapshots need](late-snapshots.md) to the verdicts.

## When to mark

A rule from the garbage owed would need its size, which only a mark tells. The share of snapshots freed is a poor stand-in, since buckets free many that hold nothing.
So starts are spaced by the store's size, up to a day, and the sweep then runs until the queue is empty. Its reads give way in each disk's queue.

## Reading each block once

A backup's nodes of all levels share blocks, so a walk by levels would read a block once for each level. But a node is written after those below it.
A walk that always takes the newest block that it wants therefore knows all that it wants of that block. `BenchmarkMarkAHost` has 2.6 million references and 30 snapshots, in 155 MB:

| | Read, over stored | Seconds |
|---|---|---|
| Depth first, even with the new cache of 64 MiB | 12.8 | 14.3 |
| **Newest block first** | 0.97 | 7.3 |
| One more snapshot, in full | 0.97 | 4.7 |
| **One more, as a difference from one that is marked** | 0.54 | 0.37 |

The last two are the second mark. It relied on the memory of walked nodes, which holds a few hosts of 12,000, so after a night it was a second full mark.
The difference still reads a block for each old node that it compares.

Marking in the filters was then most of the CPU. A blocked Bloom filter touches one cache line. It took 0.7 to 1.2 s in `BenchmarkMarks`, against 1.3 to 3.4, and keeps 1.2% of the garbage on twelve nodes in place of 1.07%.
A host now takes about 6 s of CPU. A quarter is the filter, and another is hashing and caching nodes.

For Halvard that is 20 hours of one core, and 12,000 walks of 7 s on 24 lanes, or **about an hour, computed**. The old pace of half a core a node would make it over five, and applied whenever any pin was open.
It now applies to a mark only while over half of the node's processors are in use. Without flash for manifests, the 7 million blocks would add 40 minutes of 24 spindles.

I first blamed the walk for marks of 14.6 s in `test/scale`. The new one took 14.7. Twelve of those were the pacer's slow start, which the miniature had not shortened.

## Weighing

Each node read its whole index for every half million packs, six nodes at a time. Now all read once, into 44 bytes a pack, and the leader adds up pages.
That is one pass in place of 23 at 12 million packs, for 530 MB on every node until the verdicts are stored. Beyond 16 million packs it takes several passes again. No run has been large enough to show the gain.

## Garbage against copying

`BenchmarkGarbageAgainstCopying` plays two years with the real chooser, and reports the second. Each cell is the most stored over live, and then copied over ingest.
A pack that is half garbage is always emptied.

| Garbage allowed | Mostly whole files | The same, keeping dailies and then weeklies | Single chunks at random |
|---|---|---|---|
| 4%, as before | 1.05; 1.15 | 1.12; 1.06 | 1.05; 3.12 |
| 10% | 1.11; 0.43 | 1.19; 0.50 | 1.11; 1.36 |
| **15%** | 1.11; 0.44 | 1.23; 0.32 | 1.16; 0.89 |
| 20% | 1.11; 0.44 | 1.24; 0.31 | 1.16; 0.89 |
| 10%, benefit times the root of age | 1.11; 0.44 | 1.18; 0.54 | 1.11; 1.30 |
| 10%, benefit times age | 1.11; 0.44 | 1.18; 0.61 | 1.11; 1.36 |

I expected age to help, as it does in a log-structured file system. It gains 5% at best and loses 23% at worst, and at 20% it changes nothing, since the rule of half does all the work.
It is in the commit "Mark in disk order, weigh in one pass, and let a pack's age count in the choice".

An idle site also copied up to 256 MiB for any garbage at all, which [grew with the store's age](sixty-nights.md). Now it copies up to 64 MiB, and only if that leaves none.

The sweep goes host by host, and within a host in the order of writing. A test shows that order. I have not measured what restores gain.

## Marks by generation

The commit "Keep the marks from one collection to the next" adds only new snapshots to the old marks, until 15% of the marked ones have been freed.

| Nights 55–74 of `test/scale` | Most marks | The day's CPU | Most stored, over live | Copied, over ingest |
|---|---|---|---|---|
| **Full** | 6 s | 42 s | 1.07 | 0.33 |
| By generation | 0.6 s | 20 s | 1.16 | 0.10 |

A backup's chunks die old, when their last snapshot expires, so the cheap marks freed next to nothing. The effect is that of marking in full every tenth day, while holding the filters all the time.
That saves CPU and copying. But the nine points of garbage that it adds would take a store that thins its snapshots past 1.25, so it lost.
In the model above, 14 to 27% of the garbage lay in packs under two weeks old, the sweep's own included. Buckets whose objects live for minutes could change that, and were not tried.

## What the simulation checks

After every verdict, listing and change of packs, it compares the verdicts with a full mark of its own. So a missing mark fails a seed even if no sweep follows.

| Mutation | Found after | With |
|---|---|---|
| `single-mark` | 28 seeds | `--world collection` |
| `all-newcomers` | 3 | The same, and `--sites 2` |
| `pardoned-verdict` | 79 | `--world collection` |
| `lasting-verdict` | 7 | `--world queue --faults rot-site` |

The last two are found only by a check of the rule itself, that no verdict outlasts a pardon or a loss. Before I added it, 212 seeds lost no chunk to `lasting-verdict`.
The harm needs a rare order of events, which two tests in `queue_test.go` arrange.

## An ordinary night, before and after

This is `mixed --scale 0.3 --earlier 3 --nights 2 --keep-last 3` at seed 1811, with a sample of restores checked. d8103728 ran in turn with a build that has all of that day's changes, on a separate machine of 32 cores.
It was not quite quiet: its processors waited 37, 91 and 146 s in the runs before, and 78, 194 and 105 s in those after, of about 1,600. Each pair is one run's two nights.

| | Before | After |
|---|---|---|
| Until listed everywhere, s | 2.20, 2.42; 2.51, 2.37; 2.55, 2.71 | 2.40, 2.33; 3.02, 2.46; 2.34, 2.56 |
| The last commit, s | 1.74, 1.70; 1.97, 1.89; 2.24, 2.25 | 2.01, 1.79; 2.10, 1.98; 1.98, 2.08 |
| Nodes' CPU, s | 36.5, 35.3; 36.8, 37.0; 38.9, 38.1 | 38.7, 37.5; 39.7, 38.7; 37.0, 38.6 |
| WAN, MB | 416, 415; 407, 410; 415, 415 | 415, 413; 411, 411; 409, 412 |
| The largest node, MB | 459, 466; 440, 453; 464, 473 | 493, 504; 480, 521; 471, 504 |
| The day's CPU, s | 6.6, 7.9; 7.7, 8.3; 8.0, 8.8 | 8.6, 7.7; 8.1, 10.5; 8.2, 9.4 |
| Copied in the day, MB | 99, 126; 98, 99; 76, 109 | 112, 89; 116, 154; 94, 101 |
| Freed in the day, MB | 45, 30; 44, 29; 43, 34 | 50, 33; 43, 33; 45, 35 |

The night's time and bytes are within the spread. The nodes take 3% more CPU on average, which is within it too, and the largest has 8% more memory. So small a store shows no gain from the new collector.

## Not shown

- Whether a night beside a collection stays within 1.2 times. The miniature's mark fills half of its day, and nights took 1.8 s beside it against 0.7 without, under several times the load.
- Night 60 against night 2. From nights 55–64 to 105–114, the day's CPU went from 42 to 43 s, but its reads of manifests and trailers from 21,700 to 30,100, for 8% more bytes.
- A mark under way is lost if two nodes that share a partition restart.
