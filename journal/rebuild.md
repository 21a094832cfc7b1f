# Rebuilding a lost node

## The problem

On [separate machines](separate-machines.md) a lost node's shards were rebuilt at 113, 98 and 125 MB/s with 6, 12 and 24 nodes, and the
machines were mostly idle. The aim is 80% of linear growth from six.

## What linear can mean

A lost byte costs reading as many bytes as the code has data shards: 4 with six nodes, and 8 from eleven. Say that each node can move
B bytes a second.

| Nodes | Moved, at most | Rebuilt, at most | Of linear |
|---|---|---|---|
| 6, one back empty | 4 B | B, which is all that the empty node can take in | |
| 12 | 11 B | 1.4 B | 69% |
| 24 | 23 B | 2.9 B | 72% |

So in lost bytes the aim is out of reach for any placement, unless the six-node rebuild is slow. Only a code that reads less could meet it.
Staying at 4+2 would, for a fifth more disk. Locally repairable codes want a third parity shard and a new format. I built neither.

## Four limits, each at about one node's speed

That is why spreading the targets alone (00aa94e) had changed nothing.

1. **Sources.** Packs lay on ten neighbours, so the next node held nine tenths of the lost one's packs.
2. **Targets.** Every node chose the same emptiest one.
3. **Order.** Every node went through the shapes in the same order, one at a time. Whatever the placement, nine nodes were read at once.
   I had not suspected this, and found it by reading the loop.
4. **Shares.** They were fixed, so the slowest machine ended last. This showed only once the others were gone, as a tail of 5 s in 11.

One log entry for each pack is not a limit: the log is under a tenth of the profile.

## Placement

These figures are counted, not measured. "Share" is the most of a node's packs that one other node holds, and bounds the rate.
"Fatal" is the sets of three nodes that hold some pack between them.

| | Sets of holders | Share at 24, 100 nodes | Fatal at 24, 100 nodes |
|---|---|---|---|
| Ten neighbours | One a node | 90%, 90% | 43%, 2.2% |
| Any ten at random | One a pack | 39%, 9% | 100%, 100% |
| One pattern turned round the ring, found greedily | One a node | 50%, 20% | 91%, 7.4% |
| **The same, the best of 256 starts** | One a node | 40%, 20% | 100%, 7.4% |

Random placement is out, since every survey and every commit reads all shapes. I had assumed that any scattering meant more
shapes. It doesn't: neighbours are just the worst pattern, with the same distance nine times. A pattern whose distances are all about equally common
has as many sets and the same balance.

The cost is the last column. At 24 nodes, any three lost *at once* now lose something, as at every size up to twelve. They lose the same on average,
and the other sites have it. Against that, failures one after another meet a shorter rebuild. Adding a node also changes the whole pattern, which makes
one new set for each node, where neighbours made ten. A node that is only away changes ten.

## Targets

The emptiest node changes all the time, so in a long rebuild each shape was split over all nodes. Now each shape has its own order of
nodes, and takes the first that is nearly as empty as any. Five losses in a row from 24 nodes, on paper (`TestARebuildWritesToManyNodes`):

| May be fuller by | Shapes after one loss, and five | Fullest over emptiest, after one |
|---|---|---|
| Nothing | 125, 1,828 | 1.00 |
| 3% | 69, 285 | 1.06 |
| 5% | 60, 222 | 1.07 |
| **10%** | 32, 150 | 1.10 |

Real disks were less even than before: 1.14 at 24 nodes, and 1.17 to 1.21 at twelve, against 1.06 to 1.09. Rebalancing starts at 1.25.

## A rebuild that choked itself

`test/rebuild-rate` gives each node a capped link. At 80 Mbit/s the old six-node rebuild **never finished**, in two runs. Each node had 64 MiB of packs in
flight and asked a further node after half a second. The queues lost the heartbeats, nodes counted each other as down, and that cancelled the reads.
The bytes in flight now follow how long a pack takes, and the same run ends in 25 s, with the empty node's link at 92% of its rate.

The model served for that, but not for growth. On three cores 24 nodes ran out of processor at 85 MB/s moved, and with a lower cap one pack took
longer than the timers allow. With twelve nodes it gave 5.4 MB/s before and 6.8 after, and 7.1 on packs that the old build had placed.

## On 24 machines

Two cores each, and one run each.

| MB/s of lost shards | 1.7 GB lost | 3.8 GB lost |
|---|---|---|
| Before | 117 | |
| Scattered, with all shapes mixed; each pass waits for its last pack | 133, 137 | |
| The next pass starts meanwhile (97cba58) | 148 | 146 |
| Nodes that are done help the others (0c09a89) | | 162 |
| Trailers read many to a call (3d03f76) | | 172 |

A node that is done takes packs that the others have not begun. The idle nodes bid for each pack by a hash, so they need not talk. I kept the old formula for
a node's own share, although a pack's holder would save one transfer in nine: in a rolling upgrade, two formulas leave packs that are nobody's.

The profile then showed a fifth of the time in the index. When a node goes, every other gains partitions, and reads every pack's trailer, which it did with a call each. That work
grows with the site while the rebuild's shrinks. Now it is one call for about eight (3d03f76).

| In the end, MB/s | 6 nodes | 12 | 24 |
|---|---|---|---|
| Lost shards, before (under 2 GB lost) | 117 | 90 | 117 |
| Lost shards (about 4 GB lost) | 131 | 119 (45% of linear) | 172 (33%) |
| Moved over the LAN | 536 | 996 (93%) | 1,567 (73%) |
| A restore from the same site | 409 | 729 | 1,310 |

**The aim is missed**, and at 24 nodes in bytes moved too. The machines are now 61% to 82% busy, much of it in their tunnels, and a rebuild moves more than
a restore gets from them. Starting and ending are still a fifth of so short a run. One run of 97cba58 with six nodes gave 98, which is worse than before,
and on three cores `BenchmarkRebuild` gave 403 and 351 MB/s against 488 and 372. The window starts small, which may be why; I did not trace it.

## What it costs a night

Two sites of six nodes, at a quarter of the lab's size and rates (`night --workload incompressible --during rebuild`), took 10.0 and 10.4 s
against 11.0 and 10.0 s with no rebuild. That rebuild lasts only 3 s, and the night is bound by its link.

A harder case is a LAN that is the limit: twelve nodes at 160 Mbit/s on three cores (`LOAD=1 test/rebuild-rate 12 160`), one run each. Restores also pay for reconstructing what the lost node held.

| | Backup: quiet, and rebuilding | Restore |
|---|---|---|
| Before | 14.7 s, 31.3 s | 9.2 s, 15.6 s |
| With rests of up to 1 s, as before | 22.2 s, 26.6 s | 8.2 s, 15.1 s |
| **With rests of up to 3 s** | 21.4 s, 24.4 s | 9.2 s, 13.8 s |

Restores take 1.5 times as long there, and I did not separate the rebuild's part from the missing node's. The backups prove nothing: quiet ones took
13 to 22 s with every build, since uploads alone overflow those queues and cost the site its leader.

## Tests that failed now and then

| Seen | Cause |
|---|---|
| A scrub ends with "context canceled" | It gave up when a busy node was out of sight for a moment. It now asks for that folder again. |
| A scrub finds no bad shard | A read had found it first. The test now asks the table. |
| A drained node keeps a file | Two nodes had repaired one pack, and the loser's files stay for 30 s, which is just the tests' patience. They now look for the files that the table had named. |

Once, with `-race` and ten test programs on two or three cores, two sites did not even form within 30 s. I left that.

Reading for these turned up one more, which no run showed. A node could hear that another had checked its empty disk before its own table had
the losses, and call the site healthy meanwhile. The report now carries the log position.
