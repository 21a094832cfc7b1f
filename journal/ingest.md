# From a host's start to its commit

## The problem

In three of the four nights the last commit was most of the time: 1.1 of 1.9 s for small files, and 3.3 of 4.1 s for databases. I put spans around every step on
hosts and nodes, and profiled both over the measured night. Figures are from 32 cores. Those called quiet had the machine to themselves. The rest ran at high priority
on a busy one, where one build's runs differ by a fifth.

## The roofline

Processor seconds for a gigabyte, from a profile of the databases night and from single-core runs on its files:

| On the host | | On the node that takes it | |
|---|---|---|---|
| Reading | 0.4 | TLS and the socket | 0.9 |
| Cutting | 0.5 | Expanding | 1.3 |
| Hashing | 0.45 | Hashing | 0.5 |
| **Compressing, at zstd's fastest level** | **8** | Reading and expanding the old version | 2 |
| TLS and the socket | 0.8 | The search for deltas | 1.5 |

An unchanged file needs one `statx` of 3 µs, and cost about 18. A new name cost each of its twelve index replicas 7 µs. Sync, Raft and the usage ledger are 2 to 10 ms
each while processors are free, and ten times that when they are not. So no round trip was the cause: hosts and nodes kept the machine full, and each step waited for a core.

## Edited chunks are not compressed

A databases night changes a twelfth of the bytes and nearly every chunk. Its hosts spent 55% of their time compressing 1.6 GB, which their site expanded, compared with
the old version, and then stored whole.

| Option | Verdict |
|---|---|
| A faster zstd | The library does 120 MB/s on these files and the C program 170 to 240. Not built |
| Huffman coding alone | 500 MB/s, and a third more to store for good. Not built |
| The host makes patches from signatures, as across a WAN | The site reads the old version twice, or the host keeps 2 to 3% of every large file. Not built |
| **The host sends them raw, and the site stores the patches that it finds anyway** (e0748fc) | Below |

| One run each, in turn | Last commit | Everywhere | Hosts' CPU | Nodes' CPU | Stored at four sites |
|---|---|---|---|---|---|
| Compressed | 3.32 s | 4.09 s | 25.9 s | 65.1 s | 1,645 MB |
| Raw | 2.89 s | 3.63 s | 10.6 s | 60.4 s | 532 MB |

The stored bytes are from an earlier pair, in which the nodes' time had *risen*, from 74 to 84 s. That was before the faster search for deltas, and I did not find out which run misled.
The price is that a restore at the first site is now like one at any other, and that later nights read a base in two steps: three in a row cost the nodes 35, 44 and 48 s.

After 30 nights a database's cold restore at its first site got 20% of the disks' rate, where whole chunks had given 75% and other sites get 25%, since each upload leaves small packs of its own.
Raw uploads were then of 8 MiB, and are now of 15. That left a quiet night of gzipped databases as it was, at 1.72 s against 1.77, and the restore was not measured again.

Raw is wrong on a line that compression outruns. The time that an upload takes can't tell, since a busy node reads slowly, so the host asks the kernel for its delivery rate.
A host with a quota always compresses, because the quota goes by the bytes as they come.

**The first version was an oracle.** A host could name another's chunk as a hint, and see from the time saved whether the site had it. Walking the whole base to check hints would
cost in proportion to the dataset. So an upload says in which stretches of which old files its hints lie, and the node drops all others. The hints of compressed chunks
are still not checked, and reading one that exists still takes a little longer than missing one.

## Small edits go whole on fast links

The old version of a small file shares a block of 256 KiB with dozens of others, and four sites expanded that to save a few kilobytes. Medians of four quiet nights of small files:

| | Last commit | Everywhere | Nodes' CPU | Sent |
|---|---|---|---|---|
| Deltas for all | 1.12 s | 1.72 s | 18.8 s | 90 MB |
| None for chunks of up to 16 KiB | 0.83 s | 1.44 s | 14.0 s | 101 MB |

That trial dropped them always. The product does so only while every other site has a link of about 80 Mbit/s, and little waits to be sent.

## The rest

| Change | Measured |
|---|---|
| The diff builds no entry for what is unchanged byte for byte (227acf9). A property test compares it with the plain way | 80,000 mails: 182 to 43 ms. 1% of 300,000 files: 128 to 60 ms |
| A large new file looks only at nearby members of a series of over 256 | One long mail had made every site sort 80,000 names, for 0.2 s |
| A round of the diff copies its steps once | A first snapshot of 300,000 files: 500 to 385 ms, and 680 to 416 MB allocated |
| Index entries wait in a hash table, and go to Pebble in batches, in order (5be8525) | 2.8 µs an entry in all, against 3.7 to 5.6. Only a tenth of that is before lookups can answer. The lab's short nights end before most of the rest. Those batches were of 65,536, which ended memtables early, and are now a quarter of that |
| A block stays whole if the site has under a sixteenth of it | Compressing again in a first night of small files: 3.4 to 1.6 s, for 0.2% more stored |
| A commit reads back only what it inherits | Reading back had taken 185 ms at the median of a night of gzipped databases. Not timed apart afterwards |
| A huge folder's past is decoded ahead, its names are sorted while they are read, and its nodes compressed elsewhere | The walk: 366 to 279 ms alone, and no gain in the lab's night |
| A folder's past reuses its memory | A sixth fewer page faults for a tree, and no change for the mail folder |
| Cores grow with the work done, not on a timer; the collector's settings are not put back at the end | A timer and a last collection showed in the profile of 1,200 small backups. Not timed apart |
| Batches grow at once on a LAN | A busy host sent three of 1 MiB and three of 4 before it learnt the line. Not timed apart |

## Wrong guesses

- **That a faster scan would shorten the night of small files.** On the quiet machine the scan, diff and index changes together left the last commit at 1.0 s. An execution
  trace showed the largest hosts' threads waiting for the kernel's scheduler over half the time. What helped was taking work from the *nodes*.
- **That lending a host's blocks from the shared shelves was free.** Buffers of many sizes lay idle beside those in flight. A large first backup reached 316 MB, and its collector ran
  without pause. Batches now lie in slabs of one size that a collection may take (307c0e5), and the same backup takes 208 MB.
- **That large uploads were why a first backup had become slower.** With them unchanged, and expanded on several cores, a file of 1 GB takes 2.3 s on eight cores where the first
  release takes 3.2. On 32 quiet cores it takes 1.20 s against 1.11, so a little of it remains.

## What is left

Starting the program costs 5 to 10 ms, nearly all in the runtime and in libraries that only a node needs. An unchanged folder is still decoded and built again, which is about a fifth of a
tree's time. The gate's check of the largest tree takes 0.1 s at its site and again at each other. In the mixed night the hosts' first uploads take 0.6 s and more while all compete for cores,
and the slowest links are half empty meanwhile.
