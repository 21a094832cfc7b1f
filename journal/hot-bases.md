# Hot chunks are stored whole once

## The problem

A patch builds on whole chunks only. So a block that is written every night stays a patch on its first version, which lies alone in an old pack. Every site seeks for that base every night, and the origin's commit checked it on every node.
We priced such a night at 7.2 hours of Halvard's 24 spindles. A night of first edits costs 4.5, so [dropping the check](rot.md#three-spares-need-no-look) could not reach the target of 3.

## Options

| Option | Evidence | |
|---|---|---|
| Rely on flash | What is read exactly goes there already. At Halvard flash holds two or three nights of reads and writes, and a hit does not renew it (computed). The runs below empty it | Not enough until [it kept small things longer](#small-things-stay-on-flash) |
| Store every second edit whole | Not built. Where edits fall at random, nothing is read together later. It would store about 1.7 times as much for those (computed) | |
| Store a hot chunk whole every night | Not built. It saves the read of the patch, and stores ten times as much | |
| **Store it whole once, if its base lies alone and its neighbours are edited again too** | Below | Chosen |

The rule needs no stored state. When a site reads last night's patches as the bases of tonight's deltas, it sees whether it wants most of the patches around each. If so, they are hot together.
If it also finds a patch's own base alone, the new version is stored whole, beside the others. From then on the bases lie together, and the rule no longer applies.

At the origin, a lone base without three spares is always given up, hot or not. The commit would check it with a seek on each node, and writing the chunk costs a hundredth of that.

## Measured

`meshvault-lab night --workload hot-blocks --sites 2 --nodes 12 --nights 4 --spindles shards --spindle-size 65536 --flash-size 24 --cold-flash --verify sample`.
Each is one run on an overloaded machine. The figures are reads, MB and seconds of both sites' spindles, for 300 edits. The first night has each chunk's first edit.

| Night | Before | Three spares need no look | And hot chunks are stored whole |
|---|---|---|---|
| 1 | 588; 97; 5.2 | 627; 115; 5.6 | 617; 116; 5.5 |
| 2 | 1,387; 779; 15.0 | 806; 94; 6.9 | 1,076; 91; 9.1 |
| 3 | 1,296; 787; 14.3 | 750; 91; 6.5 | 489; 40; 4.1 |
| 4 | 1,571; 748; 16.3 | | 637; 50; 5.3 |

The second night writes 35 MB more, once. All nights sent 1.1 MB across the WAN, and made 185 to 366 writes with 131 to 269 flushes, whichever the build.

If the first night's 5.2 s stand for 4.5 hours, the later nights now take 3.5 and 4.6. **That misses the target.** A run with a log line at each read shows why:

| Reads that the nodes asked of the spindles | Night 3 | Night 4 |
|---|---|---|
| Whole chunks that tonight's replace | 235 | 133 |
| Last night's patches | 2 | 45 |
| Their bases | 2 | 174 |
| Others | 21 | 48 |
| All | 260 | 400 |

That is 2.2 and 3.3 hours. The spindles of the other run counted about 230 more on each night. We take those for the file systems' own reads after the caches were dropped, and did not confirm that.

**A wrong guess: that the hot chunks would end up in a few packs.** 500 bases lay in 46. A host here has 75 edits, and its first uploads are small. Each upload becomes a pack, and even one of 700 KB has eight data shards, on eight spindles.
Halvard's hosts have 4,000 new chunks each, so their uploads are full.
At `--scale 2`, with 150 edits a host, the four nights took 10.4, 13.6, 6.0 and 8.3 s. The last two stand for 2.6 and 3.6 hours, so the cost does fall as hosts grow. We did not run larger ones.

## Small things stay on flash

An upload leaves after a second at most, so a host that finds its edits by reading a disk makes small packs at any size. Laying them out better would make it wait, or cost copies in place of parity.

These are the operations of a site's spindles for one edit, at the origin and at a receiver alike:

| | First edit | Second | Later |
|---|---|---|---|
| The chunk that it replaces | One seek | Last night's patch, in a small pack | A patch, or the chunk that was stored whole, in a small pack |
| That patch's base | | One seek | In a small pack |
| Writing the new patch or chunk, and settling | Shared by all that a round settles | The same | The same |
| The floor | [One seek](seeks-or-bytes.md) | None | None |

From the second edit on, all that is read was on flash the night before. It left only because new data pushed it out, oldest first. Yet flash saves one seek for whatever it has, so a small thing is worth far more there than a large one.

Exact reads and data shards of under 512 KiB now have volumes of their own on flash, once format 6 is on. The first version, c633afd9, wrote them earlier, and the check of released layouts refused it. The newest of those, up to a quarter of flash, are evicted after all else but metadata. What is read from the older half of them is written anew, so a base that every night needs never leaves.
Halvard's 50 million bases and their patches are 1.3 to 3.5 TB, and a quarter of a site's flash is about 4.5 (computed).

These are one run each of the command above, with `--loopback` and a new seed, 4417, on ten shared cores at a load of 110 to 200. `--cold-flash` still backs up a whole flash of noise before each night. All 20 restores were equal to their sources.

| Night | Without: reads; MB; seconds | With | Hours at Halvard, if 5.2 s stand for 4.5 |
|---|---|---|---|
| 1 | 623; 128; 5.6 | 583; 114; 5.2 | 4.9, now 4.5 |
| 2 | 896; 105; 7.7 | 444; 68; 3.9 | 6.7, now **3.4** |
| 3 | 437; 43; 3.7 | 236; 12; 1.9 | 3.2, now **1.7** |
| 4 | 593; 35; 4.9 | 340; 19; 2.8 | 4.3, now **2.4** |

So the target of 3 hours is met from a chunk's third edit on. An earlier run, on the seed that we tuned on, gave 2.9 and 1.6 hours for the second and third nights.
The third night's reads are as many as we had put down to the file systems, which would not grow with the edits. We still did not trace them. The nights also made 140 to 335 writes in either build, which these hours leave out.

**Wrong guess: writing small shards straight into those volumes.** It would save a copy. But settling counts the bytes that have left flash, and relies on the oldest going first, which two open volumes would break. So the copy is made once the shard is on its disk.

**What it costs.** A small shard is written to flash twice, and other data is cached for up to a quarter less time. Where flash is too small for a night's bases, nights cost what they did. So does the first edit of a chunk: see [seeks or bytes](seeks-or-bytes.md).

## What the second edit costs

The 3.4 hours above multiply every read of a night of 300 edits, also those that any night makes. The lab empties the page cache first, so each file system reads its own blocks again.
A control shows how many: the same command with three nights at `--scale 0.04`, which has 12 edits, beside one at `--scale 1`. Each is one run at a new seed, 5521, with 8 restores compared.

| Edit | 12 edits: reads; MB | 300 edits: reads; MB | The 288 more, in spindle seconds | Hours at Halvard |
|---|---|---|---|---|
| First | 138; 4 | 609; 124 | 4.4 | 4.4 |
| Second | 272; 3 | 438; 75 | 1.7 | **1.7,** or 2.8 with the control's lowest count |
| Third | 166; 4 | 290; 9 | 1.0 | 1.0, or 1.2 |

The hours are the seconds for one edit at one site, times 50 million, over 24 spindles. For the first edit that gives the 4.5 hours of one seek each, with no factor fitted.

So 138 to 272 reads of each night do not come from its edits, and **without them the second edit is within the 3 hours.** That rests on a subtraction of two noisy runs. A run at `--scale 3`, which would have shown it directly, got too little processor time to finish its first backup.

What stays is in the bytes: the second edit reads 60% as many as the first, and the third 4%. We did not trace which of the second night's bases had left flash, or never reached it.
These hours still leave out writing. The second night's edits wrote 47 MB more than the control, which is a quarter of an hour if Halvard's writes are long runs. Here they took about 420 more writes and flushes.
