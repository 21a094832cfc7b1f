# Finding bases by content

## The problem

[Bases went by name and position](bases.md), so three kinds of data crossed nearly whole. A database's log is mostly images of pages that the other site has. A registry names each layer by its hash. People save documents under new names.
`meshvault-lab packings` gave 34 MB, 9 to 11 MB and 6.4 MB for them, where `zstd --patch-from` takes 4.2, 1.9 and 0.02.

The first needs many bases for each chunk. The others need one old *file*, since compressed bytes share nothing with their old versions. So there are two methods.

## Samples of chunks

| Question | Chosen | Not chosen, and not built |
|---|---|---|
| What is indexed | One anchor in each 4 KiB. New bytes are probed at every anchor, one in 256 bytes | The same sparse samples on both sides. An offline trial sampled at 550 MB/s, which every upload would pay. This indexes at 3,800 |
| Where | In the memory of the node that took the upload. A search asks all nodes | Parts by hash or by host. Each upload would make calls, and parts would move when nodes do |
| When to search | When another site asks for the strong coder | During the upload. It would miss what is uploaded later, and a host could time it |
| What is sought | Only what the ordinary body spells out | Whole chunks, most of which their own bases explain |
| How the sender knows what the receiver has | It asks, for one more round trip | The catalog. It knows nothing of running backups and of objects, so it only ranks the candidates |

Offline, with the real chunker, delta search and strong coder, on seed 1's log of 134 MB. The figures include names, and no headers.

| | MB | Bases read | Seeks |
|---|---|---|---|
| No bases | 29.1 | | |
| 440 bases for 4 MiB, and two cells for a seek | 9.2 | 12,400 | 4,800 |
| That, with two anchors for each base | 12.8 | 7,700 | 4,300 |
| With keys of 32 bytes; of 128 | 10.0; 9.3 | | |
| With cells of 2 KiB; of 8 KiB | 11.2; 14.2 | 13,200; 7,800 | 4,500; 2,800 |
| With 490 bases | 8.7 | 13,100 | 5,000 |
| With sixteen cells for a seek | 22.4 | 1,500 | 150 |
| 440 bases for 3 MiB | 9.1 | 12,800 | 5,500 |
| That, with one cell for a seek | 7.3 | 14,700 | 7,400 |
| Or with no jump for under 64 bytes | 8.3 | | |
| Or with a delta table four times as dense | 8.4 | | |
| Or with only last night's data files indexed; only tonight's | 8.3; 9.9 | 10,200 | 3,700 |

All but the dense table and the stricter rules were kept. That table adds half to the search's time. **A wrong guess:** that smaller cells find more. They find more phrases, which take the room of real bases.
The last row is why the bases of tonight's edits are indexed as they are read. A log has images of just those pages, however long ago they were stored.

## Files

A rival would index the first content of every compressed file. That needs a read of each on every night, and a way from a sample to a file that outlives snapshots. It forgets old documents first, which are those that get copied. It was not built.

Instead the receiver walks the snapshot's base outwards from the new file, and proposes files of the same extension and nearly the same size. The sender already chose among several old versions by their content.
That needs no index and no new call, finds a file of any age, and uses only what the receiver lists. It misses a file that has grown much among many of its kind, unless the new name contains the old one.

