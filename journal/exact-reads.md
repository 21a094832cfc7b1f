# Exact reads, and the last walks of unchanged trees

## The problem

A spindle read 4 MiB of a shard around whatever was wanted. That suits a restore. But an edit needs one base of 64 KiB, at every site, and 1.2 MB of scattered edits made each site read most of a gigabyte.

The floor for an edit that lies alone is a seek and its base: 8.3 ms. A whole section of 4 MiB costs 29 ms, so reading it pays from the fourth separate request on.

## Four rules for a spindle

Each figure is one run with two sites of six nodes, `--spindle-size 65536 --flash-size 24 --cold-flash`. The machine was overloaded, so only counts are given.
Seconds are for all twelve spindles, at 8 ms a read and 200 MB/s.

| Reads; MB; seconds | Always the section | Always exactly | The section from its eighth wanted frame | **The section once a frame is wanted for each 512 KiB** |
|---|---|---|---|---|
| `scattered`: 300 edits in 1 GB | 470; 1,235; 9.9 | 527; 87; 4.7 | 531; 90; 4.7 | 527; 103; 4.7 |
| `mixed` at 0.3, third night | 3,796; 1,464; 37.7 | | 6,213; 1,635; 57.9 | 2,920; 1,211; 29.4 |
| `databases` at 0.5, third night | 2,475; 1,745; 28.5 | 4,914; 2,332; 51.0 | 2,363; 1,783; 27.8 | 1,780; 1,622; 22.3, and 38.9 s † |
| `images` at 0.5 | 255; 493; 4.5 | 472; 135; 4.5 | 443; 205; 4.6 | 444; 244; 4.8, and 6.3 s † |
| `machines` at 0.5 | 323; 505; 5.1 | | 466; 188; 4.7 | |
| `estate` at 0.15, fifth night | 445; 78; 4.0 | | 502; 70; 4.4 | 668; 78; 5.7 † |

**Even these counts follow the load,** probably because windows expire in a slow night, and slow reads are repeated elsewhere. The mixed nights took 53, 65 and 27 s, which favours the last.
† These ran at a load of 600, and took 83, 33 and 13 s, where the second runs took 4.8 and 2.0. The table needs a run on a quiet machine.
Side by side at a lower load, `estate` gave 402; 92; 3.7, in a night of 2.89 s by the first rule, and 386; 64; 3.4, in a night of 2.887 s by the last.

A scattered edit costs a site 7.9 ms, down from 16.6. That is under one seek because neighbours in one request share a read. In a store so small, edits also shared sections, which they would not in a large one.
For each 64 KiB of changed chunks, `images` costs 1.4 to 2.0 ms and `databases` 0.9 to 1.6, under the last two rules.

**A wrong guess: that a base should always be read exactly.** A database is edited throughout, and a segment covers only part of a shard. So each shard was read in several pieces, with twice the seeks.
The rule now counts the frames that have been wanted of a section while its windows are in memory. I began with eight, twice the most bases that one chunk can have (the commit "Read delta bases, samples and random reads exactly, until a section proves dense").

**A second: that one number suits every shard.** Most shards of the mixed fleet are under 1 MiB, so an exact read saves a millisecond or two and risks a seek. The number now follows the section's size. `denseStride` also gives the first two rules.

`images` gains nothing in time. It has about as many edits in a section as make both ways cost the same. The floor there is one trimmed read for each section, about 3 s, and would need the edits of all clones of a template at once.

The reader says which kind it is, with `keeper.Exactly`: bases, the detector's samples, and reads of under 1 MiB at a place in a file. Restores read by the old rule: six cold ones of the mixed fleet took 402 reads before, and 430 with the third rule.
What was read exactly stays in memory and then goes to flash, as a section did. So a signature, a patch and a delta of one chunk share a seek.

A disk's queue already sorted and joined its requests. The lab's spindle charges every seek alike, so it cannot show what more ordering would gain, and I added none.

| A cold random read of 4 KiB through `image serve`, in `test/image-speed` | Seeks | KiB | Spindle time | A second, on an overloaded machine |
|---|---|---|---|---|
| Always the section | 0.79 | 2,728 | 20.3 ms | 93 |
| **Exactly** | 0.94 | 62 | 7.8 ms | 311 |

That is 48 reads each, with the third rule. The target of 375 a second is not shown.

## On a quiet machine

d8103728, which always reads the section, ran in turn with a build that has the last rule and that day's other changes. The machine had 32 cores, and a sample of restores was checked.
These are four sites at seed 1819, with `--spindles shards --spindle-size 65536 --flash-size 24` and without `--cold-flash`. `estate` is at `--scale 0.12 --earlier 3 --nights 2 --keep-last 3`, and `images` at `--scale 0.3`.

| Three runs each | | Night, s | Nodes' CPU, s | Reads | MB read | Writes | MB written | Busiest spindle, s |
|---|---|---|---|---|---|---|---|---|
| `estate`, fourth night | Before | 0.63, 0.62, 0.60 | 5.5, 5.5, 5.5 | 94, 83, 86 | 25, 15, 17 | 0, 0, 0 | 0, 0, 0 | 0.11, 0.06, 0.06 |
| | After | 0.57, 0.57, 0.57 | 5.5, 5.7, 5.8 | 89, 98, 92 | 15, 9, 10 | 0, 20, 0 | 0, 42, 0 | 0.05, 0.16, 0.06 |
| Its fifth | Before | 0.66, 0.63, 0.65 | 6.3, 6.0, 6.0 | 442, 284, 232 | 180, 78, 43 | 106, 43, 42 | 195, 58, 23 | 0.35, 0.25, 0.17 |
| | After | 0.63, 0.59, 0.61 | 6.3, 6.4, 6.1 | 257, 292, 238 | 63, 64, 60 | 45, 12, 19 | 25, 9, 10 | 0.18, 0.17, 0.20 |
| `images` | Before | 0.79, 1.02, 0.91 | 5.9, 6.1, 5.8 | 328, 380, 333 | 436, 485, 465 | 24, 4, 0 | 30, 3, 0 | 0.30, 0.35, 0.33 |
| | After | 0.80, 0.71, 0.81 | 6.1, 5.8, 5.9 | 518, 469, 508 | 286, 278, 276 | 7, 32, 16 | 5, 28, 25 | 0.33, 0.40, 0.35 |

Both builds sent 7.3, 7.0 and 21 MB across the WAN. `images` makes half again as many reads for 40% fewer bytes, which is 5.1 to 5.6 s of spindle time against 4.8 to 5.5 before.
`scattered`, where the rule should gain most, was not run here.

## Three walks that followed the size of the tree

`TestWorkFollowsTheChange` gives these, as KB read of shards for a job of 30,000 files.

| What | Before | After | Cause and cure |
|---|---|---|---|
| The detector, after an edit | 780 to 960 | 183 | It must know that what has gone is a small share of the snapshot, and counted from the start of the tree until it did. It now counts first in the nodes that its diff has read. Any lower bound gives the same verdict |
| The detector, after a folder has moved | 672 | 351 | No files lie around such a change, so it still counts from the start. It read eight nodes of each level, from as many blocks, and now reads one |
| The commit, after a folder has moved | 1,622 | 451 | A host may name only what it has sent or its base holds. The commit searched the base level by level until it met the folder, so a deep one cost the whole manifest. It now first follows the diff from the new tree to the old |

Carrying the count of content from verdict to verdict would need no walk at all. But a diff counts copies and moves otherwise than a walk does, so the count would drift for years, and one that is too large hides an attack. It was not built.

A new hard link to an old file leaves no trace at its source, and can still cost a search of the base.

The commit also made its diff a second time, to look for [rot](rot.md), whenever it had a patch or a chunk that the site already held. It now keeps the first, up to 65,536 items. That was not timed apart.
A lone site still walks the whole snapshot for that look, up to its limit. The detector makes two diffs of its own, after the commit has returned.

## A million files

Of a host's 7.4 s of CPU for a million unchanged files, 3.8 are the kernel's, mostly one `stat` for each. That is the floor without a journal of changes from the file system.
A folder of a hundred files has two or three leaves, and so missed the path that decodes into reused memory. With up to four leaves on that path, the program's own share fell from 3.60 and 3.55 s to 3.19 and 2.89.

`test/host-nights` times such a host with 1% of its files changed, beside restic. It has not been run at full size, for want of a quiet machine. In one profile of that night at a lone site, the commit took 1.7 s of CPU, of which the look for rot was 1.0.

A busy folder of 400,000 files costs 5.7 s of CPU, and a quiet one 2.9. The sweep's second `stat` of each file is 1.1 s of that, and the rest is mostly listing, merging and writing the folder again.
Comparing inode numbers in the two listings would save the `stat`, and leave about 1.5 times. It would also miss a file that took both the name and the number of another, as one that is moved in from another disk can. It was not built.
The proof that nothing was missed needs a listing after the walk, and that alone is over a twentieth of the backup.

## Not tried

A read that waits 500 ms is also reconstructed from four other disks. If a night's bases keep every spindle busy, that adds seeks where they are scarcest. These fleets are too small to keep sparse reads waiting so long.
