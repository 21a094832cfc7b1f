# The search for deltas

## The problem

A `mixed-gzip` night at full rate took 6.6 s and 140 s of the nodes' processor time, and saved no bytes for that. I had expected the [strong coder](coders.md). The profile
gave 24 s to the delta search and 11 s to compressing its literals at the origin and again at three receivers. Nearly all of it was logs: tonight's `access.log` is matched with
yesterday's, and has its phrases, one step for every 50 bytes. That gave 7 times, where zstd alone gives 4.7 on a chunk and 5.8 on a mebibyte.

## The roofline

Passes over each byte of a changed database, and what they cost on one quiet core. A `databases` night has 1.6 GB of new chunks and as much of bases.

| Pass | Where | Before | Now | Seconds a night |
|---|---|---|---|---|
| Read the base across the LAN, and decrypt it | Four sites | 1 | 1 | 5 |
| Expand the base | Four sites | 1 | 1 | 7 |
| Hash the base; the new chunk | Origin; four sites | 1; 1 | 1; 1 | 2.5 |
| Copy the bases end to end | Origin | 1 | 0 | |
| Index the base | Origin | Every 8th byte | Every 64th, and around edits | 0.5 |
| Compare with the base | Origin | 1 | 1 | 1 |
| Apply the delta; compare again for the patch | Receivers; four sites | 1; 1 | 1; 1 | 2 |
| Compress what is new, about a twentieth | For the wire, and at four sites | 5 | 5, but not small patches | 3 |

So about 21 s of the night is this path's floor. More than half is getting the base, which no site can skip: it lists a snapshot only after hashing every chunk. Sending the work to the
node that holds a base does not help, since a pack is striped over four. A patch's bases are looked up twice, but the second time in memory.

## Options

All segments of real nights, encoded again on one core of a busy machine. Databases are 273 MB and logs 145 MB. Times are for the sender and for one receiver.

| | Databases: MB; after the strong coder | Their ms | Logs: MB | Their ms |
|---|---|---|---|---|
| A dense table of all bases (ca31332) | 10.6; 7.9 | 1,290; 480 | 20.2 | 5,000; 1,400 |
| Index only around the expected place, with a sparse table for moves | 12.6; 7.9 | 510; 320 | 21.7 | 4,000; 1,240 |
| That, with the fastest zstd for the streams | 13.0; 7.9 | 480; 350 | | |
| **And logs as blocks of a mebibyte, which receivers store as they are** | | | **26.7** | **550; 260** |

The databases' fifth more bytes are phrases too: new rows repeat the prose of old ones. On fast links those bytes cost nothing, and on slow ones the strong coder finds the phrases among the
literals by itself. So the code that took phrases out again for that coder went as well. The logs' bytes do cost: about 3% of a mixed night's WAN bytes, or 0.1 s of its bound, for 25 s of processor time.

**A wrong guess: that a log shares no chunk boundary with yesterday's.** A boundary is chosen by the 64 bytes before it, and in a log the same browser's name wins every time. Half of the logs passed
for edits. A boundary that the old file has in many places now counts only if it comes where it was expected twice in a row. The search has its own guard: matches reset its
hurry only once they have stayed in step for longer than a line.

Tried without a gain above the noise: looking for the end of an edit before any hashing, and skipping the tables after a short match in step.

## Short matches

[Real data](real-kinds.md) showed two faults. Five PDFs took 610 kB of steps for 306 of literals: the search took any match of 24 bytes from anywhere, and lost its place.
And after 256 misses it took none under 384 bytes, so it never found its way back into a program, which has an edit every few dozen bytes.

These are kB of patch after the strong coder, offline. The programs are `postgres`, `git` and the C library. The dense rows are made up: each is edited, and runs of them are inserted and deleted.

| A match under 384 bytes is taken | PDFs | Data files | Dump | Programs | Dense rows | A new log |
|---|---|---|---|---|---|---|
| Anywhere, for 256 misses, as before | 916 | 748 | 389 | 2,043 | 483 | 217 |
| Only within 256 bytes of the expected place | 315 | 474 | 332 | 2,184 | **2,202** | |
| That, and anywhere from 128 misses to 256 | 357 | 489 | 340 | 2,028 | 484 | 215 |
| From 128 misses to 256, and at any time where an edit would explain it | 382 | 491 | 356 | 1,657 | 120 | **283** |
| **That, with at most sixteen long jumps** | 360 | 489 | 349 | 1,658 | 120 | 211 |

An edit explains a match that lies between the place where the base was left and the expected one, or up to 4 KiB beyond. The patches shrank by about as much under zstd. No format changed.

**The price is time.** These are the least of 25 searches, in ms of one core. A match that is passed over is found again at each of its places, and a third of the time went into growing it backwards byte by byte.

| | The lab's database of 3.8 MB | Its log of 1 MB | `python3.11`, 6.8 MB |
|---|---|---|---|
| Before | 2.8 | 3.6 | 10.9 |
| The new rule | 6.3 | 3.6 | 17.8 |
| **With matches grown by words** | 4.8 | 3.2 | 17.6 |

That is half a second more for a gigabyte of changed databases, at the origin alone, where [the floor](#the-roofline) is 13. Whole nights were not timed.


The second row looked best until I made the dense rows to break it. Dropping phrases after the search left 515 kB for the PDFs, since the place was lost by then.
A sparse table of every 16th byte saved up to 14% more, for four times its memory and indexing, and was not kept.

**A wrong guess: that the rule could replace the one for [bases that were found by content](bases-by-content.md).** A small log took 3.55 MB with either. But on samples of the lab's larger log the patch grew from 1,089 kB to 1,275, since such bases have no order. They keep their rule. Searching them both ways, as "Search found bases both ways, and keep the smaller body" did, gave 10.6 and 11.8 MB for the updated packages against 11.5 to 12.0, which shows no gain for twice the search.

The rule was not tuned on an update of `python3.11`, whose literals fell from 3.18 MB to 2.45 and whose steps rose from 0.15 to 0.25. Nor was it on these, which ran on busy cores. Their differences are within the spread of such runs:

| WAN MB | Before | After |
|---|---|---|
| Security updates of seven other packages | 3.92 | 3.59 |
| `packings` at seed 8124 and scale 0.6: a disk; a war | 2.16; 0.21 | 2.06; 0.19 |
| `databases --scale 0.1` at full rate, seed 8123 | 22.4 | 22.2 |
| `mixed --scale 0.05` at full rate, seed 8125, twice | 70.9, 71.1 | 71.2, 66.4 |

## Not done

- The origin still reads a log's bases, to try the first chunk of each block. That is about 1.3 s and 50 MB of reads in a mixed night. Dropping the hints on the host would lose the deltas of a file in which every line changed.
- Patches under 2 KiB are stored uncompressed, which halves that step for 11% more of their bytes. Huffman coding alone was as quick and larger still, and no compression at all took 55% more.
