# The index: derived, unsynced, and able to say "absent"

## The problem

A site has 2.7 billion chunks, too many for one node's memory or for the replicated log. An upload can live with a
false "absent", which costs a duplicate. The gate, a restore and collection cannot. And a commit should not wait for
index fsyncs on top of the shards'.

## The design

The index is a function of the pack table. Each node follows the table in order and writes the number of the last
pack in the same batch as its entries. Pebble runs without a write-ahead log, so a crash leaves an older index that
is still true. An exact lookup names the last pack that the caller knows, and a node answers once it has indexed that far.

Entries give a pack's number, and count only if the table has that pack. So dropping a pack touches no index. Dead
entries are purged when they are a fifth of the whole. One race remains: collection can move a chunk between the
index's answer and the look at the table. The caller notices that a pack was dropped, or that the answer names a pack
it has not heard of, and asks again. A stress test of readers against collection never hit this, even with the
check removed, so the rule has a direct test too.

Partitions have three replicas, not two, because packs survive two lost nodes and would be useless without lookups.

## Offers, or only trailers

A node can learn a pack's entries by reading its trailer, and must be able to. The writer also offers each node its
entries beforehand, in the same call as its shard. I expected that to be a clear gain. For a write of 32 chunks and
then an exact lookup from another node (`BenchmarkWriteThenCheck`, six nodes, load 12 to 33, two runs each):

| | Time | CPU, all nodes | Allocations |
|---|---|---|---|
| Offers | 8.6, 9.0 ms | 28, 29 ms | 6,100 |
| Trailers only (the rider and the offers removed from `tryPack`) | 15.9, 8.4 ms | 30, 30 ms | 7,200 to 7,500 |

That is within the noise. Offers stay for reasons that this does not measure. Without them every node reads every
name, where with them a name goes to three. And the index would stall whenever a new pack is hard to read: a test
that hangs two disks of three failed without offers.

## Bloom filters were a cliff

Most lookups miss, so the first version (74f0c60) had filters on every level, and missed a million names a second. But
Pebble keeps one filter for each table and reads it whole. A test of collection with a small cache spent 65 of 91 s
of lookups re-reading filters. At 700 million entries a node they would be 875 MB, well past the default cache, so
the fast figure was true only of stores that don't matter.

Names a second, 4 million entries, two cores, load 48 to 66, files in the page cache:

| | Found, cached | Not found, cached | Found, no cache | Not found, no cache |
|---|---|---|---|---|
| Filters, tables of 16 MiB and up | 115,000 | 1,077,000 | 9,100 | 10,200 |
| Filters, tables of 2 MiB | 85,000 | 421,000 | 49,000 | 67,000 |
| The same, unused on the last level | 80,000 | 126,000 | 80,000 | 124,000 |
| **No filters** | 116,000 | 223,000 | 102,000 | 153,000 |

The last three also have index blocks of 4 KiB in place of 64. Without filters the best case is a fifth as fast and
the worst is fifteen times faster. A night of 50 million names is then under six minutes of one core, spread over the
site. Once the index outgrows the page cache, each lookup will cost a read or two of the disk, which is not measured here.

Inserts hold up with size: the first version took 320,000 a second up to 2.5 million entries, and 285,000 up to 25 million.

## Filters again, in memory: a night's cost in a larger store

Ten times the store cost 1.8 times the CPU a name, and two thirds of a night was lookups (journal/scale.md). But a
night asks only two things in bulk: about names that are new, and seconds later, at the gate, about the same names.

| Option | Verdict |
|---|---|
| Pebble's filters on every level | The cliff above: they live in the block cache, and are read whole |
| A larger block cache | 33 GB a node would not fit, and the measured gain of a cache that holds everything was 14% to 46% |
| Let the gate trust packs written under the backup's pin | Saves the second lookup only, and touches the one check that every promise leans on. Not built |
| **Our own filter for each partition, and a table of newcomers** (d3aff26) | Neither answer touches the database |

The filter is built by scanning, so nothing on disk changed, and a partition without one just asks Pebble. It has a
fixed budget, and past that it gets less selective, with no cliff. The second answer was the difficult one, since a lookup must
return *every* copy. The filter supplies the proof: a name that it lacked on arrival has only that copy, and a later
copy cancels the entry. A property test compares every answer with the database's.

I expected that to be the end of it. Lookups fell from two thirds of the CPU to 2.5%, and the night still grew from
4.0 to 7 s: compaction was now 37%. Names are random, so each compaction of level 0 rewrote the whole level below,
and it ran every second flush. Bytes written for each byte inserted, over 37 million entries:

| Level 0 waits for | Base level | Level ratio | First 3 million | Mean | Last 6 million |
|---|---|---|---|---|---|
| 2 flushes | 256 MiB | 10 | 3.4 | 10.3 | 13.2 |
| 16 | 256 MiB | 10 | 1.9 | 4.7 | 6.1 |
| 16 | 512 MiB | 4 | 1.9 | 4.4 | 6.8 |
| **16** | **1 GiB** | **10** | 1.9 | 3.7 | 4.4 |

A deep level 0 is affordable only because the filters keep most lookups out of it. The timed flush went from one minute
to ten (or 4,096 packs) for the same reason: at Halvard's real pace a minute's flush is about a megabyte.
Filters first had 10 to 20 bits a name. Their 1% of mistakes was most of what lookups still cost, so they now have 16 to 32.

On the shared machine the same small night took from 6.9 to 11.5 s, which hid any ratio, so the next figures
came from six separate virtual machines. They show no growth to 3 million names, and 1.56 times from 0.9 to 9 million,
where it was 2.07. **So the aim is still missed.** In a profile, compaction went from 1.0 to 3.5 s a night between
2 and 14 million names, and database lookups from 0.2 to 0.8 s. A sorted index pays a logarithm for inserts. One that never
merges would not, but would need a filter for each run to find old names, which is more memory than a node has.

## Merging runs only when it pays

A profile of 104 nights of tiny chunks confirmed the blame, and added a second cause. Between 1 and 25 million names compaction went from
nothing to 21% of the nodes' CPU, building filters again to 3% to 5%, and lookups stayed under 3%. Both come in bursts, so a mean of two to five nights says little.

One index by itself (`BenchmarkGrowth`; the first four rows are 9efe943), for the entries from 9 to 27 million. Three crowded cores, so trust the bytes more than the times:

| Option | Bytes written an entry | CPU an entry | Finding an old name | Runs | Disk | Also |
|---|---|---|---|---|---|---|
| Merge at 16 runs | 195 | 5.3 µs | 29 µs | 18 | 1.35 GB | |
| Merge at 64, onto a base of 4 GiB | 81 | 3.4 µs | 39 µs | 46 | 1.42 GB | |
| Memtables of 128 MiB | 69 | 4.8 µs | 42 µs | 14 | 1.42 GB | 288 MiB more memory |
| Never merge | 54 | 3.7 µs | 60 µs | 70 | 1.48 GB | The only flat one. Halvard would have 2,000 runs a node. |
| **At 64, or when lookups have paid for it** (667de2c) | 107 | 3.7 µs | 33 µs | 23 | 1.40 GB | |

What inserts save, lookups pay, and one collection looks up 2.7 billion names where a night inserts 50 million. So no fixed threshold is right, and the
index now counts the lookups that reach the database and merges once they have lost what a merge costs.

**On whole nodes with tiny chunks that gained nothing.** Old and new ran at once on the same cores:

| Node CPU for a night, at | 1 million | 3 million | 10 million | 25 million | Largest node |
|---|---|---|---|---|---|
| Before | 6.8 s | 8.5 s | 9.8 s | 11.3 s | 1.30 GB |
| After | 6.4 s | 7.3 s | 10.3 s | 11.2 s | 1.42 GB |

At 25 million compaction fell from 21% to 14%, but filters rose from 3% to 6%, since their scans cross more runs. The gate's CPU, which should be
constant, rose by a fifth in both runs, so some of the growth may be the machine's. I had expected about 1.1 times.

It stays because tiny chunks hide the worse case. They fill each memtable. Real ones reach the limit of 4,096 packs after some 40,000 entries a node, so runs are a
ninth the size, and each merge still rewrites the level below. With a flush that often, and no lookups:

| Bytes written and CPU an entry, up to | 1 million | 3 million | 9 million | 27 million |
|---|---|---|---|---|
| Merge at 16 runs | 85, 2.5 µs | 199, 4.6 µs | 486, 6.8 µs | 1,095, 17.3 µs |
| At 64 | 53, 2.2 µs | 119, 3.8 µs | 161, 3.5 µs | 339, 6.7 µs |

**The aim is still missed.** Not tried: flushing less often, which lengthens the recovery from a crash, and filters that grow fourfold, which take twice the memory.
