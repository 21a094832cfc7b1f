# Moving a shard

## The problem

Repair had one way to make a shard: read the whole pack, and code it again. A drain of one node of twelve therefore moved 8.4 bytes over the network for each that the node held, and doubling a site read 5.6 times all its data.

## The choice

A plan now knows whether each of its targets gets a shard that some node still has. Only those shards are read. The holder checks each page against its sum, as it does in every read of a whole shard. If a page is bad, the shard is gone, or its node is slow or takes 16 s, the pack is read whole, as before.

| | Before | Now |
|---|---|---|
| Bytes that the nodes read for each that a drain, or a thirteenth node's share, moves (`TestAMoveReadsOnlyTheShardThatMoves`) | 8, by the code | 1.00 and 1.00 |
| Bytes on the network for each, in a drain (`storage/drain-reads-whole-packs`) | 8.4 | 2.3 |
| MB that the spindles read to move 185, in `meshvault-lab rebuild --drain --fill 1536 --slow 3` | 1,269 | 156 |
| That drain's MB/s, and the nodes' seconds of CPU | 113, 12.2 | 131, 4.0 |

The last two rows are single runs on a loaded machine. Some shards were still on flash.

- **The bytes still cross the network twice,** since the node whose share the pack is fetches the shard and sends it on. Having the holder send it would halve that. It was not built: the spindles are the limit, and old nodes would need the present way as well.
- **A move no longer authenticates the pack.** A shard that was wrong before its sums were made is copied as it is. It was no better before the move, and a read finds it as before.
- **A drain runs at the speed of one node's disks,** where it used to draw on all the others. With one spindle each, that is at most 145 MB/s against 134, and leaves eleven spindles free. A disk that crawls, but answers within 16 s, makes a drain slower than it was. Mixing copies and reconstructions would be quicker still, and read up to eight times as much.
- A site of ten or fewer that shrinks still codes its packs anew, and so reads them whole.

## Lost packs

A site that waited for `disk accept-loss` moved 840 to 1,100 MB in 20 s, with 120 MB stored. The index asked four times a second for the trailers of packs that it had passed over, and each failure fell back on a read of all that was left of the pack.

The index now remembers the layout and the spares with which a pack was found to be beyond parity, and searches it again only when they change, or after ten minutes. That gave 8 MB.

**That alone was wrong.** A disk that returns serves its shards before the table has them back, so the old index had caught up by the time that the site was healthy, and the new one had not. `TestNothingIsFreedOrHiddenWhileTheManifestOfTheTrashIsAway` failed. Between searches, the index now goes on asking for the trailer's own bytes, without parity. A node that lacks them answers from its map.

## Rebuilding

Nothing was done for the rate of a rebuild, which is [134 MB/s](spindle-time.md). Any Reed-Solomon repair of 8+3 reads eight bytes for one, and the lab's spindle seeks for every 4 MiB, so no build can pass 177 on it. A run that is long enough to be steady needs 12 quiet cores and 40 GB.
