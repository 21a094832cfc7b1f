# Three collections at Halvard's counts

## The question

**At 2.7 billion chunks in 12 million packs, do three collections in a row finish, beside nights that never stop and a lost disk?**
[Two earlier runs](full-counts.md) never saw a sweep end. Each spent over an hour filling the store through the front door.

One machine can't say. A chunk takes 190 bytes of index and 255 of shards, so the store has 1.2 TB. A machine offers 24 GB of disk and 32 GB of memory.
With the index and the state on its disk, and the shards and the state's copies in memory, 44 machines are the fewest that leave a node its 4 GB.

The targets are at most 1.25 times the live bytes stored, three hours of the spindles for each collection, one pass of weighing, a small backup at most 1.5 times as slow beside a collection,
commits again 3 s after a disk is lost and 45 s after a power cut, and 2 GB for a node besides its cache.

## The answer

**One collection finished. Three did not fit in the run, so the question is still open.** [Scale](../docs/scale.md#halvards-counts) has the targets' figures.
The run had about an hour for them. The first took 43 minutes, with two restarts of the site, and the second was still marking when the time ran out.

All figures are from one run on 46 machines of 8 cores. Their neighbours took 10% of the processors on average, and up to 70% of single machines. I changed the code at each restart, and the machines' speeds changed by the minute, so **no change's gain was measured alone here.**

## Writing the store offline

`scale age` computes the hosts' histories and writes packs, shards, the index, the pack table and the catalog through the product's own packages. It wrote 2.74 billion chunks, 12.2 million packs and 672,000 snapshots in 993 s. The front door had taken 65 minutes.
Most machines needed about 800 s. They work in step, so the slowest set the pace.

Such a store differs from one that has lived. Its state and index are fully compacted, all packs have one position in the log, the last mark's verdicts are made up, and the catalog's log is untrimmed.
The first `gc` spent its time on that log, until I restarted the site.

## What happened

| Minute | |
|---|---|
| 0 | The site starts. One node starts two minutes late, falls off the log, and gets the 3 GB state at 10 MB/s. I end it. Its 2.9 million packs are under repair for the rest of the run, at the pace of 24 spindles |
| 7 to 23 | The first night, and a power cut |
| 13 | The first collection begins |
| 30, 40 | A power cut, and a kill of all nodes. The sweep goes on by itself after each |
| 38 to 54 | The second night |
| 56 | The collection ends. The second begins, and so does the third night soon after |
| 60 | The leader's machine slows, and another node takes the lead. It keeps the marks, after 57 s of checking which still hold |
| 61 | `check` begins, and a disk with 1.4 million shards is erased |
| 63, 66 | A node lags. Each time the mark loses 43 to 53 s in starting again from the marks that it has |
| 67 to 69 | [The nodes renew their copies of the state](#a-stall-of-two-minutes), and the lead moves twice |
| 69 | I end the run. Neither the mark nor `check` has ended |

The collection dropped 504,000 packs, freed 83 million chunks and copied 29 million, half of them file lists. Those counts come from the nodes' counters and `status`, and miss a few seconds before each restart.
Priced as `scale play` does it, that is 1.1 to 1.5 hours of 24 spindles. The range is for repair, whose reads share a counter with the sweep's. Without flash, the file lists add 1.4 hours.

## Where the time went

The limit is the processor time that the nodes used in a step, spread over their 360 cores. It includes the nights and the repair, so the true limit is lower. The shares are means over machines and over the whole step, from the kernel's counters.

| Step | Seconds | Limit | Half, 90% and the last node | Computing | Kernel, mostly sending | Disk | Taken by neighbours | Waiting | A small backup, p50 and p99 |
|---|---|---|---|---|---|---|---|---|---|
| Mark | 295 | 93 | 290, 290, 294 | 27% | 11% | 1% | 10% | 51% | 305, 899 ms |
| Weigh, in one pass | 137 | 33 | Most by about 85; 137 | 21% | 9% | 1% | 9% | 61% | 261, 614 |
| Condemn | 151 | 24 | The leader alone | 13% | 8% | 1% | 12% | 68% | 354, 984 |
| Mark again | 127 | 18 | 93, 101, 127 | 12% | 7% | 1% | 11% | 71% | 247, 953 |
| Judge | 116 | 14 | Not logged | 10% | 6% | 1% | 10% | 75% | 238, 601 |
| Sweep, without a night | 208 | 28 | | 11% | 6% | 1% | 10% | 73% | 216, 454 |
| Sweep, hastened, mostly without a night | 490 | 145 | | 28% | 10% | 1% | 10% | 51% | 205, 2,188 |
| Sweep, beside a night, mostly hastened | 860 | 214 | A wave's copying: 9, 13, 20 | 21% | 8% | 1% | 12% | 59% | 706, 2,401 |
| **All** | **2,384** | **569** | | | | | | | |
| No collection: repair alone; with a night | | | | 17%; 17% | 8%; 10% | 1% | 10%; 13% | 67%; 60% | 208, 1,432; 296, 1,070 |

That is 4.2 times the limit. The wave's figures are medians of 18 waves. For two minutes the sweep ran beside a night without haste, and a small backup took 747 ms, or 2.5 times as long. That was under another leader than the night's 296 ms, which also had four times the repair beside it.
The night had paused for most of the first mark. Beside the second mark and an expiry, a small backup took 398 ms.

**The machines mostly waited, and for the slowest of them.** Eleven different nodes were last in those 18 waves. In each step before the sweep, some machine lost 44 to 55% of its processors to neighbours.

- In the mark, every walk asks every node, so all finish together, at the slowest's pace.
- In weighing, the leader took 28 s to cut the ranges, and five slow machines made the tail.
- Condemning, judging and dropping are [bulk work](bulk-work.md), which rests whenever any node's applier is behind. Among 45 shared machines one always is, so condemning had 9% of the leader's applier.
- A drop is one entry at a time, and each waits in turn for a barrier, that rest, the log, and two rounds that confirm the state. Dropping took 7% of one of the leader's cores.

| Packs dropped a second, from `status` and the waves' times | Without a night | Beside a night |
|---|---|---|
| As shipped | 330 | 110 to 170 |
| With entries of up to 80 ms, which only the miniature allows | 850 | 240 to 450 |

Even the slowest rate drops Halvard's 240,000 packs a day in under an hour, beside a night that comes 45 times too fast. So I left the rest in place: it is what protects commits. Several drops in flight would be the next step.

## What I changed

| Wall | Change | What is known of its gain |
|---|---|---|
| A node that lagged ended the sweep's wave, and the leader read the queue again for 11 to 29 s. That was 6 stops of 12 | Its order goes to another node | No such stop in the last 14 minutes, in which nodes lagged about ten times |
| Copying and dropping took turns | The next wave is copied during the drop | Copying took 52 s of the last 839 by itself |
| The state's digest looked up each row that a drop deletes or adds | It knows the row that was just scanned, and rows that must be new | `BenchmarkDrop`, alternating on a loaded machine: 259, 202 and 222 µs a pack before, and 188, 189 and 200 after |
| A walk waited for each round of marks, and followed one change at a time | Four rounds may be on their way, and eight changes are followed at once | **None seen.** The second mark had not ended after 268 s, under a leader that had lost 40% of its processors |

## Restarts

Each was timed from the start of the processes to a small backup's commit, with cold caches and one node missing. The earlier run took 141 s.

| Seconds | What it waited for | Changed after it |
|---|---|---|
| 70 | The slowest node's inventory | A commit waits only for the inventories that it needs |
| 55 | The new copy of the state, for 39 s. Go's collector took a third | The copy is encoded without copying rows, and the index's filters wait for the inventory |
| 50 | Not profiled | |
| **81** | Every inventory had ended after 50 s. The commit was answered 32 s later, and I don't know why | |

So 45 s was never met. [Going on with the last process's copy](restart-time.md#not-built) is the largest step left.

## A lost disk

I erased one of a node's two disks under the running node, beside a night and a mark. For the next 90 s no small backup took over 1.7 s. Later some took 3.2 s, once `check` read 4,000 blocks a second on each machine.

**The node recorded its missing shards at only about 200 a second,** since that too is bulk work. At that rate its 1.4 million take two hours. `status` warned of the disk, but counted too few damaged packs meanwhile, and repair can't begin on a pack that is not recorded. One entry for a whole disk would end that.

**That was not built.** A shard is bad in its pack's row, and the packs are counted and listed by which of their shards are bad. So such an entry would still have to change every row, or every reader of the table would need a second rule.
Recording also stays ahead of repair, which rebuilds about 70 shards a second at 134 MB/s. What waits is the count in `status`, and [collection's drops](lost-disk.md#what-remains).

A bad shard takes the applier 59 µs in a table of 300,000 packs (`BenchmarkLostDisk`, profiled), over half of it to find the row. With bulk work's two thirds of the applier, the limit is 11,000 a second.
I expected that 200 a second meant entries of the least size, 32, and that a larger least size would mend it. I tried that on three nodes with 200,000 packs on three busy cores, beside writers that add packs without a pause. Each figure is a run of 4 s.

| Least size | Shards a second, beside 16 writers | Their median write, ms | Shards a second, beside 512 writers |
|---|---|---|---|
| 32, which is kept | 1,940; 1,810 | 146; 17 | 1,370; 1,240 |
| 128 | 2,320; 1,670 | 217; 68 | 750; 1,400 |
| 256 | 2,440; 3,350 | 294; 139 | 1,400; 1,820 |

Entries already grow to a hundred shards or more there, and a larger least size mostly delays the writers. The rate of 200 did not show at this size, so its cause is not established.

Five minutes after the loss, `status` went from no packs with one spare to 356,000 in one step, while those with two stayed as many. I did not find out why.

## A stall of two minutes

Near the end, small backups took 8 to 25 s for 100 s. Up to seven nodes were catching up, and memory peaked at 2.3 GB besides the cache. A night, a mark, `check`, a repair and the lost disk's inventory were all running.
The disks' writing had nearly tripled on average. The one node that I profiled used five cores: a third of that to write a new copy of the state, and nearly half in Go's collector.

A copy is renewed when its changes outweigh half of its base. All nodes have the same changes, so they probably all renewed at once. **I had just made that worse:** for the sake of restarts, a base is read on up to six threads, and in this run a renewal took them too. A renewal now reads on one thread, which has not been run at this size.

## Wrong guesses

- From a rehearsal with 31 million chunks I expected 390,000 packs to drop. There were 504,000.
- I expected larger entries to shorten the sweep in proportion. Beside a night they made nodes lag, and the waves then waited for those.
