# Where a spindle's time goes in a rebuild

## The problem

Twelve spindles [rebuilt 120 MB/s](rebuild-on-spindles.md), and [48 to 61 beside backups](beside-a-rebuild.md). The aims were 180 and 120, with backups at 1.2 times as long, and 1.8 times the rate on 24 nodes. **All are still missed.**

Those runs were too short. Eleven nodes have 2.8 GB of packs in flight, which was a third or more of the store. On 24 nodes with 6 GB, the spindles read 30% more than they had to, and were idle for 46% of the time.
The lab now accounts for the mean and the busiest spindle, and prints the load of each second.

## The limit

The lab's spindle seeks for every 4 MiB, so **no build can reach 180 MB/s on it**: eleven allow 177. I left the model alone. Backups that use a fifth of the time leave 143.

## Results

These are single runs of `meshvault-lab rebuild --seed 811` on 32 quiet cores, old and new in turn. Every restore was right, with two more nodes down.

| Percent of the mean spindle's time | MB/s | Reading | Seeking to read | Writing | Seeking to write, and flushing | Idle | The busiest, over the mean |
|---|---|---|---|---|---|---|---|
| `--fill 20480`: old | 115 | 43 | 24 | 6 | 13 | 15 | 1.03 |
| New | **134** | 48 | 26 | 6 | 8 | 11 | 1.01 |
| `--fill 36864 --nodes 24`: old | 171 | 32 | 24 | 4 | 7 | 33 | 1.19 |
| New | **213** | 38 | 28 | 5 | 6 | 23 | 1.09 |
| `--fill 12288 --pair --hosts 4 --pause 700ms --baseline 6s`: old | 70 | 27 | 19 | 5 | 21 | 28 | 1.03 |
| New | **98** | 37 | 23 | 6 | 18 | 16 | 1.01 |

Backups took 0.47 s against 0.27 with the old build, and 0.46 against 0.28 with the new. The nodes used a fifth less processor time. On 24 nodes, their peak memory rose from 949 to 1,184 MB.

## What changed

A trace of each operation showed three causes.

| Cause | Change |
|---|---|
| A sync costs four seeks, and carried under two shards | Repaired shards gather for 1 s. They have a volume of their own, and are written in slices of 4 MiB, so the longer write holds up no commit |
| On 24 nodes, each shape has one target, and one node wrote five times the mean | A reply says how long the node's spindles will be busy, and repair leaves out the holders with the longest backlogs |
| After each commit's write, the disk was kept idle for as long again, and mostly nobody came | Only readers are left that time |

To part their gains on four cores, I used `--slow 4`, with the nodes' timers stretched alike and the pacer off. In all but the first row, each pack was repaired three or four times over. Each is one run, and compared no restores.

| | Without | With |
|---|---|---|
| Gathering and slices, on 12 nodes | 133 MB/s, 312 flushes | 133, 261 flushes |
| Backlogs, on 24 nodes | 145 | 164 |
| No idle time for anyone, and preallocation, beside backups | 75, and backups at 1.45x | 100, and 1.63x |
| All changes, on 12 nodes | | 151 |

Gathering gained nothing at first, because ext4 gave each slice its own extents: 169 of 607 writes only continued a shorter one. Each run is now preallocated.

The third row is a trade-off. A backup waits for about four disk operations in turn, each behind a slice of 29 ms on some spindle. That should not grow with its length, but only these small backups were timed.
I chose the rate, since a rebuild takes hours. Smaller slices would shorten the waits, and cost a seek each.

## Two nodes down

`test/two-down --pair --spindles --workload archives --scale 2 --slow 4` ran on four cores, with the same stretched timers. A second after the rebuild began, the slowest backup took 3.3 s against 0.60 to 0.75, and the nodes used 9 s of CPU. The next night took 1.7 s.

**A wrong guess:** that the cause was the huge pages that each waiting read takes. With the minute before a rebuild cut to 5 s, backups took 1.30 s if those were taken late, and 1.23 s if not, against 0.7.
That change is the commit "Give upkeep's reads their huge pages only in their turn", and was taken back. I did not find out why the first run was so much slower.

## What is left

- A read is 2.9 MB on 12 nodes and 2.2 on 24, where few wanted shards are neighbours. Giving consecutive packs the same holders would join them, but would load the nodes unevenly at night. It was not built.
- The idle time on 12 nodes is 6% with slowed spindles and 11% without. In the slowed trace most gaps were under 10 ms, so it may be the lab's own delay between requests.
- On 24 nodes even the busiest spindle is idle for 17% of the time. A window of more than two stretches was not tried.
- With `--replace --fill 2048 --slow 3`, the rate rose from 50 to 67 MB/s. But both builds read 13 or 14 bytes for each that was lost, where 8 would do. The next section says why.

## An independent check

A model that wrote none of the code tested it, and logged each pack that repair read. The runs shared four cores of a busy machine.

**A bug.** The node did not compare a new volume's stamp until its first write had ended. If the file was deleted between two slices, the next slice made it again, and the node acknowledged a shard that lacked its beginning. The stamp is now compared from the second slice on.

**Why `--replace` reads too much.** One run read 11.4 bytes for each lost byte by the time the site was healthy. Up to the end of the run, repair did this:

| | Packs | MB of packs |
|---|---|---|
| Rebuilt | 140 | 1,976 |
| Tried in vain to rebuild | 47 | 675 |
| Moved one shard for balance, mostly after the measurement | 109 | 1,482 |
| Tried in vain to move | 17 | 268 |

Repair began 0.4 s before the empty node counted as a worker. A pack's owner is its stretch modulo the number of workers, so nearly every pack changed hands when 11 became 12, while most of this small store was in flight. The failures that were sampled had lost the race to another node.
The first plans also seem to have passed over the empty node, which then got its shards by moves. A move reads eight shards to copy one.
Both costs should be bounded by the 2.8 GB in flight, but no larger run has shown that. Neither is fixed. Owners chosen by `bid` would change for only a twelfth of the packs.

**Two nodes down is only partly traced.** With `--wait 61s`, the slowest backup took 2.85 and 2.83 s, against 0.85 to 1.41 with all nodes up. The nodes used 7.1 and 5.9 s of CPU against 1.1 to 1.5, and the spindles read 411 and 462 MB but wrote only 10 and 20.
In the logged run no pack was without a spare or coded anew, so no commit waited for a repair. All ten nodes began within 1.1 s, each with a window of a whole stretch, and only 17 packs had ended four seconds later.
So these backups meet the rebuild's opening burst, in which ten nodes share four cores. No profile was taken, and the run with a wait of 5 s was not repeated.
