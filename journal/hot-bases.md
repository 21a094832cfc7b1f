# Hot chunks are stored whole once

## The problem

A patch builds on whole chunks only. So a block that is written every night stays a patch on its first version, which lies alone in an old pack. Every site seeks for that base every night, and the origin's commit checked it on every node.
We priced such a night at 7.2 hours of Halvard's 24 spindles. A night of first edits costs 4.5, so [dropping the check](rot.md#three-spares-need-no-look) could not reach the target of 3.

## Options

| Option | Evidence | |
|---|---|---|
| Rely on flash | What is read exactly goes there already. At Halvard flash holds two or three nights of reads and writes, and a hit does not renew it (computed). The runs below empty it | Helps, and is not enough |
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

## Not built: whole chunks in place of deltas

A first edit still costs each site a seek, which is 0.33 ms of all its spindles. Sending the chunk whole costs the far links 0.17 ms. If a night had only such edits, sending two thirds whole would cut 4.5 hours to about 1.7 (computed).
It would also send about four times the bytes, and store whole chunks in place of patches, to shorten a night that already fits its window.

The signal for it exists. A leader stops fetching when 48 segments for each node wait to be unpacked, and the links are then idle. It could ask for the next sparse segment without bases.
No benchmark reaches that state. The lab would need 10,000 scattered edits, or 33 GB, and the real night's spindles do a thousandth of their work. We did not want to add a rule that multiplies the bytes without having seen it run.
