# Upkeep on a site that is never quiet

## The problem

Both long drills failed because `gc` and `check` took over a minute on a store of a few gigabytes. The drill keeps eight cores full with 24 nodes, so a call
between two nodes takes some tens of milliseconds. The same collection took 6 to 10 s in the drill's quiet moments, and up to 165 s under load. A profile had shown no hot spot, because the time was spent waiting:

| Step | Under load | Why |
|---|---|---|
| Copying 70 MB | Up to 87 s | Each pack cost about six round trips in a row, and the drill's packs are tiny. One node copied at a time. |
| Marking | 10 to 100 s | Each batch was followed by a pause fifteen times its *wall* time, for the first 10 to 15 s. A snapshot's new nodes share a block, which was read and expanded once for each level of the tree. |
| `check` | Up to the limit | Callers ran one after another, and a scrub made 64 calls to each node, each with a read barrier. |
| Fetching manifests | Up to 21 s | Nothing bounded the wait for a site that had just been cut off. |

I did not measure the causes apart. They come from the steps that each collection logs, and from reading.

## How upkeep gives way

| Option | Verdict |
|---|---|
| Pause for a multiple of the time worked | It was there. Load lengthens the work and so the pauses, and after a deadline nothing gave way at all |
| A fixed tenth of a core for each node, by counted work (db9f801) | Marking still took 10 to 15 s late in the drill. I reckon that the share was then the limit, since one node walks all of a dataset |
| **Counted work, with a share that doubles every 4 s from a sixteenth to a half** (92b240f) | A short night hardly notices, and nothing waits for long |

The costs by which work is counted are estimates. On a node of four cores, the last share is an eighth of the machine.

A disk had let upkeep go first only after it had waited 2 s. A spindle now gives it an eighth of its time however many others wait, and a fast disk never idles for it.
Whether a disk is a spindle was judged by the mean delay of its reads, which a loaded machine raises. Quick reads now weigh eight times as much as slow ones.

## Copying that nobody needed

A small store copies up to 256 MiB to be rid of all its garbage. In the drill that was the same large packs again and again, once 192 MB to free 7. It also condemns nearly every pack, so running backups
must store again what they need of them. A busy site now keeps to the budget of 4% garbage, and leaves the rest to a quiet collection.

## What it gave

Seconds that a caller waited, on virtual machines of eight cores, from the drill's twentieth minute on. Callers give up at 60 s, and a site that is down counts too.

| | `gc`: median, 90% | `check`: median, 90% | Violations |
|---|---|---|---|
| Before, seed 93320 | 57, 60 | 30, 60 | 11 |
| Batches, shared checks and a fixed share, seed 93320 | 20, 60 | 16, 60 | 8 |
| And a growing share, no optional copying and a bounded wait for manifests, seed 60102 | 16, 26 | 6, 19 | 0 |

Five of those eight came within six seconds, after a whole site had rotted, when nodes kept seeming down to each other. A collection gave up after four such stops. They are now counted apart from real failures.
An operator also waited for an automatic collection and then for another. The first now gives way until it has chosen packs (09bc044). Neither change was in the last row's run.

What is left of a typical collection is mostly fixed waits: up to 4 s for the other sites' news, and twice 2 s for pins.

A mixed night on spindles, at a quarter of its size and rate on eight cores, with `gc` running at every site, over the same night without:

| Seed | 1 | 2 | 3 | 4 | All |
|---|---|---|---|---|---|
| A fixed share | 1.11 | 1.11 | 1.37 | 1.30 | 1.22 |
| A growing share, and no optional copying | 1.10 | 1.01 | 1.24 | 0.93 | 1.07 |

## A disk that crawls

`--crawl 100` makes one node's spindle take 0.8 s for each operation, from the peak of the night. I expected a crawling leader with its log on that disk to stall the site. It didn't, and nothing had to be mended.
These are single nights at 0.12 of the size and rate. No backup failed.

| | No fault | A follower crawls | The leader crawls |
|---|---|---|---|
| Shards on the spindle, flash cold | 6.1 s | 5.7 s | 5.3 s |
| Everything on the spindle | 8.1 s | 8.0 s | 8.9 s |

## The filter at 2.7 billion chunks

On six nodes one collection keeps about a tenth of the garbage, and on twelve about 1%. Each run draws anew, so the steady state on six is a ninth of one day's garbage, or 0.2% of Halvard's store.
One owner for each mark would make it 1%, but a node that stops would then restart the collection. Twice the memory would too, but doesn't fit a node's 2 GB. I changed nothing.

## The garbage of a removed node

A rebuild leaves a row of garbage for each shard of the lost node, and the leader clears those millions once the node is removed. These are single runs of `BenchmarkClearingARemovedNodesGarbage`, with three nodes on disks in memory and a busy machine.

| Design | Result |
|---|---|
| One entry for all rows | No other entry is applied meanwhile. |
| 1,024 rows at each of repair's looks | 925 rows/s, which would be 74 minutes for 4.1 million. |
| One batch after another, resting four times as long as each took | 13,000 rows/s for half a million. 4.1 million were not written and cleared in 300 s, since each batch walked over the deleted rows of those before it. |
| The same, and each batch starts where the last ended | Chosen. 4.1 million took 126 s, or 32,000 rows/s, and a batch about 6 ms. |

A live node's sweep still starts each batch at the front of its list.
