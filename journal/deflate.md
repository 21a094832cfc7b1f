# Seeing through deflate

## The problem

A dump with 3% of its rows changed crossed the WAN as 0.8 MB when plain, and as 21 MB after `gzip` or `pg_dump -Fc`. A rotated log crossed twice.

## Making the same bytes again

| Option | |
|---|---|
| Undo only the Huffman coding | One changed row shifts every later distance, so little matches |
| Guess the settings and run a real encoder | Go has no zlib, its own output changes between releases, and one wrong token spoils the rest of a stream |
| **Predict each token, and code the mistakes** | Chosen. It follows the real tokens, so it can begin at any block, and works for any encoder at some price |

With zlib's rules for matches, Huffman codes and headers, the recipe is 0.007 to 0.024% of the file for GNU gzip, zlib, pigz, Info-ZIP and `pg_dump`,
0.09% for a zip of small source files, and 0.14% for `--rsyncable`. Block ends are simply given, at about a byte each.

`BenchmarkPairs` in `internal/format/archive` sends a 70 MB PostgreSQL 15 dump with 3% of its rows changed, 64 chunks at a time in random order, with zstd's default
level. `zstd --patch-from` needs 767 kB for the plain dump. Processor time is for both ends together, on a machine where `gzip -6` took 4.4 s.

| Producer | File, MB | Sent, kB | Processor, s |
|---|---|---|---|
| GNU gzip 1.12, levels 1, 3, 4 | 26.1, 24.0, 23.1 | 804, 822, 773 | 5.3, 5.7, 6.6 |
| Levels 6, 9, and 6 with `--rsyncable` | 21.5, 21.4, 22.0 | 865, 865, 825 | 10.1, 10.5, 11.6 |
| pigz; Info-ZIP; Python at level 9; Java | 21.3 to 21.5 | 783; 865; 777; 832 | 9.8 to 10.4 |
| `pg_dump -Fc` | 21.5 | 778 | 10.3 |
| Go's `compress/gzip` | 20.6 | 834 | 10.6 |
| libdeflate | 20.8 | 1,494 | 13.9 |
| klauspost/compress | 22.8 | 3,861 | 15.3 |
| zstd | 22.6 | All of it | |
| Go's sources with a line added to every tenth file, as zip; jar; tar.gz | 7.2; 7.1; 6.2 | 34; 29; 16 | 3.3 to 3.7 |

Two PDFs of 1.57 MB that Chromium printed from those versions of a dump took 305 kB, where `zstd --patch-from` needs 1,375. PNG is not opened, nor is an archive inside another.

The search is two thirds of the time. **A wrong guess:** that following the chain of the three bytes at the end of the best match would shorten it. In
a dump those are as common as the first three, and nothing was gained. A second table of six bytes, with ranks to tell where zlib would have given up, took
the round trip from 9.9 to 8.1 s at level 6, from 15.3 to 9.1 s at level 9, and from 2.9 to 2.2 s on sources.

## Guessing from the old version

The search still cost each end what gzip had. But away from edits an encoder chooses the tokens that it chose last night, and both ends have those. So a token is first guessed from the old file, with its
distance moved by the delta's copies, and searched for only where an edit touches it or its source, or begins with the same bytes. That is about a twentieth of them.

| Both ends, on a busy machine | Search only: s; kB | With guesses |
|---|---|---|
| The lab's dump of 16 MB, with 2% changed and 6% added | 2.2; 452 | 1.1; 458 |
| The same dump with 3% updated | 2.3; 37.3 | 1.1; 37.9 |
| 200,000 short rows, of which 3% moved to the end | 2.0; 149 | 1.6; 162 |

Telling the tokens that differ, without any search, would by my estimate triple a delta. Flagging each wrong guess next to an edit, instead of searching there, saved a tenth of the time for 1 to 10% more bytes.
The last row was 189 kB at first, and broke the test that a compressed dump costs what a plain one does: deletions bring text within reach that the old version could not match. So a piece may now have only
as many wrong guesses as are small beside its delta. gzip's levels 1 to 3 gain little, since an edit changes their tokens far beyond it, and a rotated log has no old tokens.

## Disk reads

Nights at `--scale 0.25 --spindles shards --cold-flash`, one run each, with the files sent whole and then opened. The strong coder reads nothing.

| All 24 spindles | Whole: reads; MB | Opened |
|---|---|---|
| `databases-gzip` | 403; 363 | 651; 354 |
| `mixed-gzip` | 932; 727 | 1,172; 889 |

## Getting at the middle of a file

[A later entry](opening.md) spreads this work over nodes, and ends the 15 s.

A piece needs the 32 KiB before it, in the new file and in the old, and only reading from the beginning gives that.

| Option | |
|---|---|
| The host notes the points | It would inflate every such file on one core while it backs up. The old version's points would have to be stored, which changes the manifest, and a site that was cut off needs another way anyhow |
| Each receiver reads the old file from its beginning | Three more passes, and segments could not be spread over its nodes |
| **One sending node reads both files, and tells the receiver where to begin** | Chosen. Nothing is stored, and old snapshots serve as bases. The old window costs a few kB a piece, since only the bytes that are copied are sent |

The price is that a file is opened only after its commit, and that all its segments are encoded on one node, four at a time. That node reads each file twice, once
for the index and once for the pieces, and each receiver reads the old one once. An index keeps at most 256 points and 262,144 anchors, so it takes under 20 MB
whatever the file's size, and a segment in work about 50 MB. A request that has waited 15 s for the reading gets its chunks as they are, and the next goes on from there.

The largest file sent was a pigz dump of 523 MB with 1.4 GB of content, between real nodes under a cap of 100 Mbit/s. At first it took 329 MB: the cap was not seen as slow, and the small bodies opened
the window until requests timed out. With that mended, and a long file's segments asked for in order, it took 38 MB, a change of leader included, at about 20 MB of the file a second.
