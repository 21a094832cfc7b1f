# The layout of a site: packs, shards and repair

## The problem

A confirmed backup must survive one more lost node even while one is down, so old data needs two spares. A site
holds 180 TB in tens of millions of packs, takes writes of 10 KB to 4 MiB, and reads old chunks back all night as
delta bases. Nothing on that path may grow with the store.

All figures are from a shared 32-core virtual machine, with the load average given where others were using it.

## A file for each shard, or a log

I expected small files to be far too slow, and an append-only log with compaction to be necessary. Create, write
and fsync on ext4, with the machine idle:

| | 10 KB, one writer | 10 KB, 48 writers | 1 MiB, 48 writers |
|---|---|---|---|
| New file, and its folder synced | 0.70 ms | 10,900/s | 1,560 MB/s |
| Append to a log | 0.36 ms | 11,000/s | 2,330 MB/s |

Under concurrency, small writes cost the same. The log is faster for large ones, but it needs an index and a
collector of its own, and frees space late. A file is deleted when its pack is. I chose files, and did not build
the log. The bill came later: with others deleting files on the same disk, creating one took about 0.7 ms of
kernel time, 17% of the CPU in a benchmark of small writes.

`O_DIRECT` (load 74, two runs) wrote at 770 and 970 MB/s against 1,190 buffered, with no steady saving of CPU, and
made reading a fresh shard 13 to 27 times slower. Shards go through the page cache.

## Stretches, not stripes

A data shard is one stretch of the pack, and each block is sealed by itself. So a healthy read of a chunk is one
call to one node, for its own pages. Stripes of a few KiB would spread every chunk over all the nodes.

The code is not part of the pack. Widening, narrowing, draining and rebuilding are then one operation: read the
pack, code it, store the new shards, and swap them in the table if no one else has. The index never hears of it.
The price is that moving one shard reads four.

Packs under 64 KiB are three copies rather than 4+2. For a lone write of 10 KB (load 6 to 14, two runs each) that took
5.1 and 6.1 ms and 23 and 28 ms of CPU on all nodes, against 6.9 and 5.9 ms and 35 and 30 ms with `leastShard` set to 1.
That is less than I guessed: calls to the index and the log's own messages are most of the cost. What helps is
sharing packs. With 200 writers, 9.5 writes share one, and each costs 1.9 ms of CPU.

## Finding the rotten shard

A failed tag says that a block is wrong, but not which shard is, and never sees parity. So each file has a CRC for
each 4 KiB page. It costs 0.1% of the space and 2% of the nodes' CPU in a backup and restore. In return a scrub needs neither
the network nor the key, and repair can work page by page: rot in three shards loses nothing unless it lines up.
For that reason a bad shard stays in the table until it has been replaced.

## Deleting orphans without a clock

Shards are written before the table names them, and the writer may be paused in between for any time. Deleting
unnamed files after a timeout would let it then commit a pack that has no shards. Instead a file's name carries the
writer's log position, and a node first raises its fence past that position, through the log. The table refuses what
is stamped before a fence. The timeout only decides when to try.

The same fence closed two other holes. A command can be applied twice, so an `Add` repeated after its pack's `Drop`
would have named deleted files. And a node that restarts from an old disk may have acknowledged shards that it no
longer has, for packs that are not in the table yet, where no inventory would look for them. A property test
delivers commands in any order, any number of times, and fails if the drop does not raise the fence.

## Health without a scan

Every commit asks whether any pack lacks a spare, and repair wants the most exposed first. Both depend only on a
pack's width and the set of its good holders. The table counts and lists packs by that shape, and writers use
neighbouring nodes so that shapes stay few. The answer is a loop over shapes, not packs.

## What went wrong

- **Recovery code on the hot path.** When a read failed, it fell back to fetching all that was left of the pack and
  scanning it for frames, at one AES block for each byte of a hole. On an overloaded machine a *cancelled* read did
  that over a pack of zeros. It took a third of the nodes' CPU, and a night took 57 s. Now only salvage scans.
- **Hedging fed the overload.** Every read that took 0.5 s started a reconstruction from four other nodes, and when
  everything is slow that is all of them. Now a node runs two such races at a time, and blames a peer only if the
  other way was quick.
- **A node's own disk.** The hedge waited for the losing call to return, and a call to the node itself cannot be
  cancelled. The test chose the hung node at random, and had passed by luck.
- **Two slow nodes** left a 4+2 write one short of a spare for a minute. It now gives up on them and goes narrower.

## A paused node

Six real processes, 300 MB, load about 200. A backup took 1.0 s, and 1.4 s with a node stopped by `SIGSTOP` in the
middle. The next, with the node still stopped, took 0.6 s. Reading the file back took 0.8 s, and 1.7 s with a node
stopped in the middle. `status` was healthy 2.3 s after the node resumed, with the two backups' shards rebuilt.

## The price of scattering

Packs are scattered so that a lost node is rebuilt from all the others. The price is that losing three nodes at once loses some pack:
always with up to 24 nodes, one time in three with 48, and one in fourteen with 100.
