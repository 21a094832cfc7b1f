# One budget for a node's memory

A node is meant to stay within 2 GB plus its cache. [The first design](#the-first-design-separate-limits-that-shrink) gave each part a limit, and cut most of them to a quarter under pressure.

## Why that was not enough

- The limits added up to 3,383 MiB, and each new part added one. Collection's marks, S3's 1 GiB of requests and its 512 MiB of objects were in no sum, and never shrank.
- At full counts the leader's live heap was 3.3 GB of a limit of 3.9, and Go's collector took 63% of its processors ([full counts](full-counts.md)).
- It was all or nothing. One byte over the threshold cut hosts' calls to a quarter, just as it cut a cache.
- A cache gave memory back only when it was next used, and nobody could see what the memory was for.

## Options

| | |
|---|---|
| One semaphore for everything | It deadlocks. An upload holds its request's bytes while it waits for room to expand them, and then for room in a pack. Not built |
| Each job reserves all that it will need as it begins | The need is not known then, and part of it is at other nodes. Not built |
| Fixed parts that add up | A night fills two or three of them, and each would have a third of today's size. The first design measured what small limits cost |
| **A floor for each use, and a common rest** | Chosen |

## The rules

`internal/budget/uses.go` has the one table. The budget is 1,600 MiB plus the cache, and Go's limit is 200 MiB above it.

1. **Each use has a floor that nothing else can take.** A request is admitted if its floor has room, however large it is. So each use is at worst the semaphore that it was before, and there is no new cycle of waits, within a node or between nodes. One caller gets at most half of a floor.
2. **Beyond its floor, work borrows from the common rest.** Background work leaves the last 128 MiB to hosts.
3. **Caches fill what is left.** Work does not count them as taken. They are asked to shrink 50 ms after it has taken their room, also if nobody uses them.
4. **What can't wait is only counted:** marks, tallies, the index's filters, and the bytes of other nodes' calls. Such a call's sender holds memory meanwhile, and may be serving the same method for this node, so each method keeps a line of its own.
5. **What nobody reserved is measured.** After each collection, the live heap and the stacks, less all reservations, come off the common rest. That covers connections, Pebble, the leader's schedule, and whatever is added next without a row.

Each use keeps its old limit as its *most*. Without one, a cache that keeps segments for a minute would fill 1.6 GiB on a node that needs none of it, and fresh pages are dear. So a node with memory to spare does what it did before.

The floors are 464 MiB. With the marks, the filters and the databases that makes 1,576, which a test adds up.

Two things needed care. Packs that wait to fill could hold all of the writer's floor for 30 s, so they are sent off when its line is starved. And `Method.Reserve` of other nodes' calls is not counted: a link has thousands of small segments in flight, each of which reserves 2 MiB and uses little, and they would have emptied the caches.

## What was measured

One run, on a machine with a load of 500 on 32 cores, so only its bytes count. Two sites of three nodes were 200 Mbit/s apart. One node of each held 1,288 MiB of ballast that nobody had reserved, in place of a full-size node's marks, filters, cache and databases.
At once, the first site served 24 backups and 24 restores of 25 MB, 64 S3 clients at that one node, four changed zstd dumps of about 80 MB plain, and a `gc`. All restores and objects were compared, and no request was refused.

| Peak resident size, MB | With ballast | Less its cache | The other two nodes |
|---|---|---|---|
| The first site | 2,186 | **1,918** | 863; 1,100 |
| The second, which made the dumps again | 2,140 | 1,872 | 395; 299 |

`status`, asked about once a second, showed at most 1,743 of 1,856 MiB in use, and no request waiting at that moment.

**Unmeasured:** the same run with the first design, a night's speed, agents' connections beside the rest, real marks of 512 MiB, the index of samples, and whether 200 MiB is right for a segment of zstd, whose program's memory is not in these figures.

## What is left

- It is no hard limit. What is measured is seen one collection late, and a request that is larger than its floor overdraws the budget until the caches have made room.
- Reservations are estimates. One that is too large hides as much of what is measured.
- The marks' size must be the same at all nodes, so it is a constant and not what the budget has free.

## The first design: separate limits that shrink

### The problem

A node is meant to stay within 2 GB plus its cache. Each part had a budget that was sensible by itself, and nobody had added them up. They
came to 2.9 GiB, before the calls between nodes. Go's memory limit only makes the collector work harder; it can't free what is in use.

### The options

| | |
|---|---|
| Cut each budget until they fit | The index, Raft and the packs being written need 1 GiB. The other 1.9 would have to fit in about 0.5, always, though a night rarely fills more than two of them |
| One pool from which all parts borrow | Exact, but a part that waits for memory while it holds some can deadlock with another, and every cache needs a way to be asked for its share back |
| **Full budgets while the heap is small, and a quarter of them when it is not** | One call at each place that compares with a budget. The small budgets add up to 1.5 GiB |

The third was built. It looks at the live heap after each collection, so an idle node pays nothing. It reacts one collection late, and a cache
gives its memory back only when it is next used, so it is a bound on the steady state and not on every instant.

### What was measured

Three nodes served 24 hosts that backed up and 24 that restored, 60 MB each and all at once, on a busy machine. Every byte was compared.

| | Largest node | Seconds |
|---|---|---|
| As it is | 1.02, 1.16 GB | 7.8, 9.7 |
| With the threshold so low that the budgets are always small | 0.49, 0.50 GB | 9.6, 16.3 |

So the small budgets halve the memory, and keeping them small for good would cost time. No run is known to have reached the real threshold.
