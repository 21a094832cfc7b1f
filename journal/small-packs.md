# Small packs, and a table of millions

## The problem

On separate machines packs averaged 1.6 to 3.5 MB of a possible 16: 6.5 MB for uploads, and 1.2 MB for what came from other sites. Halvard would have had 50 to
110 million, in a table that every node holds. Collection merged only those under 1 MiB.

## The options

| Option | Verdict |
|---|---|
| Writers wait to fill packs | A host's receipt and a link's window wait with them. 3.3 TB in eight hours is 10 MB/s on each of twelve nodes, so a pack would take over a second and a half. Not built |
| Collection merges all under 8 MiB | One line, but it can't keep up. A night leaves 1.3 million packs, and a collection empties at most 524,288, marks the whole store first, and then rests ten times as long. Not built |
| **Merge between collections, keeping every chunk** (a2f3fac) | No marks, so the cost follows the new data. 2.4 MB became 16.0, for one more copy of each chunk |

The first two verdicts are arithmetic. Merging uses collection's commands, so nothing stored changed, and an older node refuses the work before anything is condemned.

## What it costs

- Nearly every byte is written twice, and read once more. A quiet site does that after the night.
- Each condemnation makes the gate repeat the checks under way. So a site that is never quiet takes large batches, seldom, and a batch's chunks are weak until their turn.
- A merged pack mixes more hosts, so garbage is spread more thinly, and one patch keeps a larger pack in place. Neither is measured.
- A pack that patches lean on is left, since moving it would store them whole. A site that is first quiet a night late, or was upgraded, keeps many of those.

Bytes alone can't say that a pack is small. The rewriter also stops at 64 MiB before compression and at 1,024 patches, so such packs would be merged again for ever. Hence the look at their trailers.

## The table at 12 million rows

The figures are in docs/scale.md. I expected trouble in the transfer of the state, which arrives as one sorted file with one Bloom filter, and found none:
lookups on the new node were as fast as on the old.

The slow part was the survey after a restart. It went folder by folder, and so sought each row by its ID, at 40 to 60 µs a row. That would be 8 to 12 minutes, which I did not
wait for. It now reads the rows once in order, at 4 µs each, keeps a hash of each of its own files, and seeks only for a folder that lacks one (3fe86dc).

What remains is two `stat` calls for each file. Ten million of them on a cold disk have not been timed, and may well be the larger part.

## Why `gc` can take minutes

In a drill on an overloaded machine, collections of under 150 MB took 35 to 117 s. Marking took 20 to 50 s of that, and 1 s once the load stopped. A node rests three times as long as each
piece of work took by the clock, waits included, and a `gc` that arrives during a collection waits for that and then for its own. I left it: the rest is what keeps a night fast.
