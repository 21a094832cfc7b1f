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

## On a mesh

`meshvault-lab packings` at 20 Mbit/s, seed 1, **which is the seed that the samples were tuned on.** Each is one run, and every restore was equal.
The runs with `--steady` had shared cores at a load of 370 to 550. Their processor times mean little, and a site whose coders starve its link asks for no search.

| MB on the link | Before | After | Method | CPU s, sender and receiver: before; after |
|---|---|---|---|---|
| A database's log | 34.2 | 17.7 | Samples | 15.5, 9.7; 14.4, 5.0 |
| Layers as gzip; their plain content takes 1.6 | 10.3 | 1.9 | Files | 9.1, 4.5; 12.4, 7.8 |
| Renamed spreadsheets; edited in place they take 0.06 | 6.4 | 0.17 | Files | Not recorded |
| Layers as tar, in an early run without `--steady` | 8.9 | 7.5 | Samples | 0.9, 0.7; 1.2, 0.9 |
| A second machine, in the same run | 0.42 | 0.42 | | |

Only the "after" column had `--steady`, which by itself took the data files from 6.4 to 5.2. Offline the tar layers take 1.65 MB, and the log 7.3.
**The log misses its aim of 9 MB on a mesh.** The segments that were searched shrank three to six times. Others went unsearched, and some lost room to last night's log, which their ordinary bodies used for phrases.
Found bases now get that room. With that, on the fresh seed 2 and at a load over 400, the log took 19.8 MB, and zstd layers 1.67 where their plain content takes 1.45 and seed 1's had taken 9.9.
So busy cores lose most of the log's gain, and whether idle ones reach the aim is not known. Not measured either: the fleets, spindles, and short nights on fast links, which pay only for indexing and for proposing files.

**A surprise:** the first run took 19.6 MB for the log, because 12 MB were pushed or asked for before the sites knew that the lab had slowed their link fiftyfold. `--steady` now slows it a night earlier.
**A fault:** on overloaded cores a request could wait for its found bases until its link counted as stalled. It now gets the ordinary body after 2.5 s.

A dataset's first snapshot already borrowed another host's chunks as bases, and receivers stored patches on them. Those chunks are now stored whole too.

## At Halvard's size

These are computed, for twelve nodes and 24 spindles a site. None was measured.

| | |
|---|---|
| Memory | 176 bytes a chunk, and at most 185 MB a node, whatever is stored. Twelve nodes remember 12.6 million chunks: a site's own quarter of a night, if all of it compresses. A full table drops about a seventh of its keys, the oldest first |
| The index's seeks | None |
| Indexing | 0.06 core-hours a night, at 3,800 MB/s |
| Searching | At most 0.7 core-hours at 300 MB/s, and 1.3 KB to each node for a chunk |
| Reading found bases | 80 seeks a second for each node, of all sites' making together. That is 32% of the spindles, or 30 million in a night. A node saves up 16,384 |
| What a seek saves | About 3 KB in a log. So the seeks, and not the index, bound the gain on logs, at about 90 GB for a site's night. As they run out, a seek must cover up to half a chunk |
| Proposing files | A manifest node for each 4 KiB of the new file, and at the sender the beginnings of four files and one more for each 256 KiB |

## Not done

- The index does not outlast a restart, and forgets pages that no night has changed. So a log that goes to a bucket finds only what was lately backed up or edited at that site.
- A compressed log is not sought in data files, nor a file in another host's.
- Receivers index nothing, so a site can't build on what another site's host has sent.
