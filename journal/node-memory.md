# Making a node's budgets add up

## The problem

A node is meant to stay within 2 GB plus its cache. Each part had a budget that was sensible by itself, and nobody had added them up. They
came to 2.9 GiB, before the calls between nodes. Go's memory limit only makes the collector work harder; it can't free what is in use.

## The options

| | |
|---|---|
| Cut each budget until they fit | The index, Raft and the packs being written need 1 GiB. The other 1.9 would have to fit in about 0.5, always, though a night rarely fills more than two of them |
| One pool from which all parts borrow | Exact, but a part that waits for memory while it holds some can deadlock with another, and every cache needs a way to be asked for its share back |
| **Full budgets while the heap is small, and a quarter of them when it is not** | One call at each place that compares with a budget. The small budgets add up to 1.5 GiB |

The third was built. It looks at the live heap after each collection, so an idle node pays nothing. It reacts one collection late, and a cache
gives its memory back only when it is next used, so it is a bound on the steady state and not on every instant.

## What was measured

Three nodes served 24 hosts that backed up and 24 that restored, 60 MB each and all at once, on a busy machine. Every byte was compared.

| | Largest node | Seconds |
|---|---|---|
| As it is | 1.02, 1.16 GB | 7.8, 9.7 |
| With the threshold so low that the budgets are always small | 0.49, 0.50 GB | 9.6, 16.3 |

So the small budgets halve the memory, and keeping them small for good would cost time. No run is known to have reached the real threshold.

## The budgets

| MiB | Usually | When memory is short |
|---|---|---|
| Calls of hosts and operators | 704 | 176 |
| Segments and offers for other sites | 512 | 128 |
| The names that hosts may read, for running restores | about 300 | about 75 |
| Compressed files that are being opened or made again, and their indexes | 496 | 124 |
| Spare buffers | 256 | 64 |
| Reading ahead on spinning disks | 160 | 40 |
| Packs that are being filled and written, and copies on their way to flash | 320 | 320 |
| The index's filters and recent entries | 480 | 480 |
| Raft's log and state, and the list of shards | 184 | 184 |
| **Sum** | | **1,591** |

That leaves 316 MiB of the 2 GB for garbage, and for the calls that nodes make of each other. Those have no budget in common, since
serving one often means making another. The windows of their callers bound them.
