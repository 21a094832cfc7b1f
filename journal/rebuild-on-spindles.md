# Rebuilding on spindles

## The problem

[The first work on rebuilds](rebuild.md) spread them over all nodes, on disks that did not seek. On twelve modelled spindles a site rebuilt 61 MB/s, and 5 beside backups that never pause.
The aims were 180 MB/s, 120 beside a night that takes at most 1.2 times as long, and 1.8 times the rate on 24 nodes. **All are missed.**

## The limit

A lost byte costs eight read and one written, on eleven spindles. At 200 MB/s that allows 244 MB/s. But the lab's spindle seeks for every 4 MiB even in sequence, so it moves at most 145 MB/s, and the limit is 177.
With a seek for each shard of 2 MB, and a sync for each write, it is about 125.

## What changed

| Change | Why |
|---|---|
| [The index is copied](index-copies.md) | Reads of trailers went ahead of repair |
| A node repairs eight consecutive packs together, and reads them from the same eight nodes | Their shards lie side by side, so the disk's queue joins them |
| Writes wait up to 0.4 s to share a sync, while the disk has other work | A sync costs about four seeks. These writes also used to pass the disk's queue by |
| Up to 256 MiB are in flight, for up to 2 s each | At 0.5 s, a queue at the disks looked like a full LAN, and shrank the window to one pack |
| Repair has no rests of its own | It rested four times as long as it worked, on top of the disk's rule that left upkeep an eighth |
| A spindle leaves readers twice as long again as they used, and gives upkeep the rest, or at least an eighth | One read in half a second used to count as a full load. Repair, scrub and sweep all wait in this queue |
| Repair counts its work against collection's pacer | Moves that can wait get its share of a core, and missing shards also get idle cores. A pack with no spare is not paced |

The continuous scrub keeps its fixed rate, which sets its period.

## Steps

These are single runs of `meshvault-lab rebuild --slow 3` on four busy cores, so spindle time is the figure to trust. From the second row, the nodes' timers were stretched threefold too.

| | MB a read | Spindle seconds for a GB |
|---|---|---|
| 7736eb4b, at `--slow 1` | 1.8 | 129 |
| The index is copied, packs go by stretches, and writes always wait | 2.1 | 90 |
| A stretch is read from the same nodes, and writes wait only at a busy disk | 2.3 | 88 |
| The window is large from the start, nodes agree on their shares, and packs are 8+3 | 3.0 | 75 |

I expected stretches alone to join most reads. A trace showed two reasons why they did not. The window grew by one pack a round, so it held a whole stretch only when so short a rebuild was over.
And for 2.5 s after a removal the nodes disagreed on who was working, since some reports still missed the removed node. They then repaired the same packs.

Starting with a whole stretch choked a slow LAN again: `test/rebuild-rate 6 80 60` moved twenty bytes for each that it rebuilt, and took 51 s.
A window that starts small, and grows by how much sooner than 2 s a pack was done, took 19 s there. But on spindles it cost 90 s for a GB in place of 75.
So only a node with spindles starts with a whole stretch. On so slow a LAN, such a node still wastes its start.

## Results

On 32 quiet cores, old and new in turn, with about 1 GB lost. The new build is "Pin the messages that copy the index", whose window started as it does now, and grew more slowly. Every restore was right, with two more nodes down.

| MB/s | 7736eb4b | New | Busiest spindle's time, of the whole |
|---|---|---|---|
| 12 nodes | 61, 63, 60 | 117, 122, 122 | 85% |
| 24 nodes | | 130, 164, 176 | 72 to 84% |

With 24 nodes only about two in five of a disk's shards are wanted, so few are neighbours, and a read is 2.2 MB. The busiest spindle also works about 1.3 times the mean.

Three hosts that back up scattered edits without a pause keep cold spindles busy, and repair then gets little more than its eighth. On the 32 cores, none of three such rebuilds of about 0.7 GB ended before its run's limit of 90 s.
These are single runs on four cores. The backups also pay for reconstructing what the lost node held, and I did not separate that.

| | MB/s | Backups take |
|---|---|---|
| 7736eb4b, no pause, `--slow 1` | 5 | 3.25 times as long |
| New, no pause, `--slow 3` | 19 | 2.07 times |
| New but for a small first window, `--pause 2s --slow 3` | 75 | 1.67 times |

## Costs

A node's peak memory was 935 to 1,068 MB, against 719 to 959. Without its rests, repair gives way to a busy LAN only when a pack takes over 2 s, and I did not measure backups in that case.
