# The night on cold spinning disks

## The problem

Every figure of the first release came from a store in the page cache. On disks capped at 100 operations a second its night took five times
as long. Nothing in the lab could show that, so the first step was a disk that can.

## A spindle for the lab

| Option | Verdict |
|---|---|
| Count reads and writes inside the product | It misses the file system's journal and the kernel's read-ahead, and can't measure the first release |
| Cap a loop device with a control group | It passes bursts, treats reads and writes as two arms, and misses write-back under version 1 groups |
| **ext4 on a loop device whose image the lab serves through FUSE** | One arm, 8 ms and 200 MB/s, and it counts what reaches the device |

A wrong guess: that a request reaches FUSE whole. The loop device cuts at 1,280 KiB and FUSE again at 1 MiB, so at first a purely sequential
stream got 89 MB/s. The arm now joins the pieces of a transfer, and charges a seek for each 4 MiB, as a capped virtual disk does.

## The roofline

A mixed night at scale 1 makes each site keep about 800 MB with parity, and read up to 600 MB of old versions. Its links need 3.7 s.

| For each of six spindles | Bytes | Operations of 4 MiB | Seconds |
|---|---|---|---|
| Writing, once | 133 MB | 32, and a few syncs | 1.0 |
| Reading old versions, if flash has none | 100 MB | 24 | 0.7 |
| **Least** | | **about 60** | **1.7** |
| The first release, on average | 230 MB | 1,330 | 11.7, and 12.5 on the busiest |

A seek costs as much as 1.6 MB. So a restore that reads S at a time gets S / (S + 1.6 MB) of the sequential rate: 6% at 100 KB, 40% at 1.1 MB and
72% at 4 MiB. With 4+2 a shard of 4 MiB takes a pack of 16 MiB that holds one file's neighbours. That decided the rest.

| For a gigabyte of noise, at a site that receives it | Gigabytes | Seconds of a core |
|---|---|---|
| From the WAN, and relayed onwards about half the time: TLS and the kernel's copies | 1.5 | 1.1 |
| Hashed once, sealed once, coded once, page sums | 1, 1, 1, 1.5 | 0.9 |
| Across the LAN as shards, five of six | 1.25, sent and received | 1.8 |
| To the disks without the page cache | 1.5 | 0.3 |
| **Least** | | **about 4** |

## How packs get full

| Option | Verdict |
|---|---|
| Small packs on flash, merged into full ones before they reach a spindle | Every byte is read, opened, sealed, coded and sent twice, which alone would take most of the processor's budget. Not built |
| Answer an upload before it is durable, and flush at the commit | A node that dies loses uploads that a stream can't read again, or the host must keep them and a second protocol confirm them. Not built |
| **A host sends a whole pack at once** (249535c) | No protocol changes. Uploads grow 1, 4, 15 MiB, so the links still start early |
| **What comes from other sites is staged by run** (249535c) | No host waits, so a pack stays open until it is full, a listing needs it, or 30 s have passed |

Merging then had nothing to do, and was deleted: collection still joins packs under 1 MiB. Manifest nodes go last in a pack, beside the trailer.
Packs of their own would have doubled the packs of every small host, while a tail is one stretch that a node can keep on flash.

## What each step gave

A mixed night at seed 3 with the shards on the lab's spindles. These are counts, from single runs, for all 24 spindles. The first three rows
charged a seek for every request of up to 1,280 KiB, which raises them by about a tenth.

| | Busiest spindle, s | Reads | Writes and flushes | Reads to restore a database at its origin; at another site |
|---|---|---|---|---|
| The first release | 13.8 | 24,483 | 11,543 | 1,867; 2,629 |
| Large uploads alone | 12.3 | 21,473 | 10,465 | 929; 2,405 |
| And staging, with the new scheduler | 9.9 | 16,475 | 8,692 | 1,067; 1,245 |
| And [volumes, flash and reading around](volumes.md) | 1.7 | 471 | 1,001 | Mostly from flash |

**A wrong guess: that full packs would be most of it.** They halved a restore's reads, and took little off the night, because the reads of old
versions stayed at 100 KB however well those lay. They pay only together with a disk layer that reads a whole shard around a miss, which in turn would
read mostly other hosts' bytes without them.

## Reading far ahead, which was not built

It was [built later, and gained nothing](cold-reads.md).

The plan was for restores and decoders to name their chunks far ahead, so that nodes could read in disk order. Reading a whole shard at the first miss
is never worse than 3.5 times the best plan, is the best plan for a file that lies together, and needs no caller to know anything. A cold restore of
867 MB of noise then took 257 reads of 3.3 MB on average.

| Tried on top of that, on a busy machine | Measured | |
|---|---|---|
| 40 restore workers, not 24 | 334 and 346 MB/s against 395 and 375. Windows were read twice | Not committed |
| 96 MiB of uploads in flight, not 56 | The backup took 6.95 s against 6.65, and the host used a third more processor time near its memory limit | Not committed |

## On separate machines

Four sites of six virtual machines with 2 cores each, their disks capped at 100 reads and 100 writes a second, and the page cache dropped before each night. Flash was
memory, bounded at 200 MB a node. Seconds until a mixed night was everywhere, for successive nights:

| | The first release | Soon after volumes came | Half an hour of changes later |
|---|---|---|---|
| Everything in memory | Not run | 13.1, 8.6 | 8.5, 8.7, 9.2 |
| Shards on the capped disk | 13.2 | 9.8, 8.8 | 10.2, 10.7, 10.2 |
| Everything on the capped disk | 13.3 | 12.5 | 10.7, 10.2 |
| A node's disk operations in such a night, with flash | 1,900 to 2,400 | 70 to 250 | Not read |

**I expected the first release to take 75 s, as it once had, and it took 13.** These caps count reads and writes apart and charge no time for each, and a sync
costs two or three operations on this file system where it had cost eight to ten. The lab's spindle, with one arm, is the harsher test.

The first backup into an empty store got slower: 16 to 23 s against 15 to 16, and 15 to 20 s even in memory. A single large file on one machine did too, at 1.31 s against 1.09.
My guess is the large uploads, of which a host has only three under way. I have not shown that, and a wider window did not help above.

Restores there ran at 170 to 320 MB/s, and no faster from memory. So those machines' processors and tunnels hide what the disks would allow.

## Why the processor's share only halved

A gigabyte of noise costs a site about 20 s, where it cost 39, and the roofline is 4. In a profile of 69 s for all four sites, waking and parking threads took 17,
sockets 8, AES 8, copies 5, page faults and allocation 7, and hashing 2. The night made 66,000 calls:

| Calls | For |
|---|---|
| 24,000 | Raft. By arithmetic about half are for the lab's own polling, each of whose reads is confirmed by the voters |
| 25,000 | About nine for each segment of 1 MiB: news, lookups, the order, the fetch, the hop to the gateway, unpacking |
| 10,000 | Liveness |
| 1,600 | Shards, which carry 6 of the 13 GB that moved |

So the next step is fewer calls for each byte, such as segments of 4 MiB while a link has a long queue. That was not tried: it coarsens relaying and a night's last second.

## Smaller things

- A patched chunk was compressed again for its reader, at 150 MB/s a core. For a reader within 3 ms it now goes as it is (ad06559). That was not timed apart.
- A small pack no longer waits for writes that are being prepared. Uploads now take too long to prepare, and a shard is no longer a file with two syncs.
- An upload that the site already has is held back by a time that a new one of its size lately took. Storing it again would hide more, but would write a cloned fleet's first night in full.
