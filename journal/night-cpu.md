# The night is bound by CPU, on one machine

## The problem

In the baseline's databases night the links were 1 to 13% busy, and the last snapshot was everywhere 0.4 s after its
local commit. The commit took 10.9 s, because 24 nodes spent 292 s of CPU on 32 cores. Deltas make the wire small but
not the work: every site must still read the old chunks, rebuild 1.6 GB of new ones, compress, encrypt, code and write
them. Halvard's nodes have machines of their own, but the lab's figure is the one that can be compared with the peers.

## What the profile showed

Shares of the nodes' CPU in that night, after the first changes below:

| | |
|---|---|
| Compressing rebuilt chunks | 26% |
| The kernel handing out fresh pages | 19% |
| Reading and expanding delta bases | 10% |
| Finding deltas | 8% |
| TLS, sockets, shard files, Raft, the index | The rest, none over 5% |

## Options for the compression

Chunks of the lab's SQLite files and dumps, one core of a busy machine:

| Codec | Ratio | Compress, MB/s | Expand, MB/s |
|---|---|---|---|
| zstd, default | 1.93 | 106 | 899 |
| zstd, fastest | 1.82 | 153 | 898 |
| S2, better | 1.51 | 228 | 1,177 |
| S2 and Huffman | 1.66 | 333 | not measured |
| S2 | 1.37 | 488 | 2,034 |

S2 would take 70% off the compression but store a third more, for as long as the chunk is kept, and the night already
writes 4.9 GB to a disk that takes 1.3 GB/s. That buys a lab figure with an administrator's disks. Chunks that travel
as deltas now use zstd's fastest level, for 6% more space. Everything else keeps the default, since those bytes also
cross the WAN.

Storing the delta itself would avoid the compression and nine tenths of the writes. It was refused at first, because collection
must keep bases alive and a restore reads two chunks for one, and [built later](patches.md).

## The runtime

Nodes' CPU for the databases night, scaled to 1.6 GB. All but the first row are single runs on a busy machine.

| | Nodes' CPU | Largest node |
|---|---|---|
| Baseline | 292 s | 1.26 GB |
| Fastest zstd for deltas; one segment an upload; packs of 4 MiB under load; processors shared among a machine's nodes; `GOGC=400` (8b46228) | 183 s | 1.98 GB |
| The same with 128 MiB of ballast in place of `GOGC=400`, and half as many coders at once (0e3911f), at half scale | 142 s | 0.88 GB |

`GOGC=400` was a wrong guess. It makes collections rare on an idle heap of 60 MB, but multiplies a busy heap of 400 MB,
and 24 nodes then touch tens of gigabytes of fresh pages, which in a virtual machine cost 0.4 to 0.8 s a gigabyte. Fixed
headroom helps the small heap and leaves the large one alone.

## A second round

That left the databases night at 8.2 s and the mixed one at 6.5 s. Unless a figure says otherwise, it is from one run
with the whole lab on 14 cores of a busy machine, where two runs differ by about 5% in processor time and by a second in the night's
length. Profiles are from `perf record -g` over the measured night, kernel included.

Seconds of the nodes' processor time before these changes (044eaa8), at scale 0.4:

| | Databases | Mixed | Incompressible |
|---|---|---|---|
| Compressing | 13.9 | 5.7 | 0 |
| Expanding | 5.7 | 3.2 | 0 |
| Finding deltas | 4.0 | 5.0 | 0.1 |
| Hashing | 1.4 | 1.0 | 0.7 |
| Page faults, allocating, collecting | 6.0 | 5.3 | 6.1 |
| Sockets and AES | 5.1 | 4.3 | 7.5 |
| Writing shards | 2.1 | 2.6 | 4.3 |
| Waking and parking threads | 2.9 | 2.3 | 11.2 |
| All | 51.9 | 40.6 | 49.4 |

**A wrong guess: that the incompressible night hid one large waste.** It spends 30 s for each gigabyte and site, and
hashing, AES and Reed-Solomon are 7% of that. The rest is spread over small calls, wake-ups and copies, and grows with the night's length: the nodes
are mostly idle, so each call wakes a thread. Nothing below improved it, and it is bound by its links.

| Change | Measured | |
|---|---|---|
| [Patches](patches.md) (e4ce824), with the next row | Databases at 0.4: 50.4 to 33.0 s, and 2,014 to 691 MB written | Kept |
| Hash bits in the delta table (bde8c33) | 3.28 to 2.83 s to encode a mixed night's segments on one core | Kept |
| Those bits in a table of their own, probed by a tight loop (cf4a083) | No gain in that benchmark, but 7.6 to 5.6 s in the mixed night, where caches are contested | Kept |
| Indexing every 16th byte of a base; hurrying sooner through new data | Each 16 to 17% faster on databases, and 2.7% more bytes on the wire | Not committed |
| Huge pages for the heap (4453039) | Databases at 0.6: 41.4 to **51.7 s**. Faults rose from 2.7 to 13.2 s | Reverted |
| `GOGC` of 100, 50 and 25 | Databases: 69.9, 65.4 and 78.3 s; largest node 1,170, 855 and 711 MB | 50 |
| Three coders at once, not ten | The same time, and 745 MB | Kept |
| A small pack at most every 100 ms (a8231fa) | Databases at 0.4: 30.7 to 29.3 s. Mixed: 39.1 to 38.5 s. It delays the last write of a night too | Replaced |
| A small pack waits only for writes that are being prepared; pooled buffers; a sample of incompressible chunks before the search (8ec7496) | Databases: 65.0 to 55.5 s. Mixed, with the `GOGC` and coders above: 76.4 to 70.6 s, 15% fewer bytes read and 9% fewer shards | Kept; not measured apart |
| An upload waits for an encoder before it is expanded (cf4a083) | Mixed: largest node 907 to 823 MB | Kept |
| Two of a node's four processors for long computations (2245c29) | Mixed: 67.4 to 61.5 s, and the largest incompressible backup ended at 4.0 s, not 4.8 | Kept |
| The same on threads of low priority | That backup ended at 3.7 s, but the last at 6.1 s, not 5.2 | Not committed |
| Incompressible data from other sites leaves the page cache (2245c29) | Not measured apart. On 32 cores, copying into the page cache was 11 of 149 s | Kept |

Huge pages were the worst guess. This kind of virtual machine gives large free blocks back to its host, so a huge page is always one that the
host must find again. It showed that what is dear is memory never used before, not the fault as such, and so the cure was a smaller heap.

Waiting before the expansion was also meant to catch more of the software update that 16 hosts bring at once, a third of the bytes that
the four sites search for deltas. It saved 1% of the writes. Only a claim on names across a site's nodes would catch those, and it was not built.

A framing of our own for calls inside a site was not built either. By the profile it would save about 2.5 s of 70.

### Chunk size

Whole nights with `chunk.MinCut` changed, at seed 3. Databases and mixed are at scale 0.5. Every restore was equal.

| Least chunk | Databases: CPU, s; WAN; stored, MB | Mixed | Small files |
|---|---|---|---|
| 16 KiB | 33.0; 107.6; 648 | 44.9; 641; 1,516 | 19.6; 83.7; 232 |
| 48 KiB | 36.0; 104.5; 823 | 39.5; 636; 1,587 | 21.5; 83.8; 232 |
| 144 KiB | 32.9; 102.7; 826 | 39.4; 636; 1,576 | 17.8; 84.1; 232 |

Processor time shows no trend above the noise, and the wire differs by under 5%. The smallest size stores a fifth less of the databases, for an index
three times as large. None of that is worth making every stored file look new, so the size stays.

### The result

| On 14 cores, seed 5 | Nodes' CPU, s | Written, MB | Largest node, MB | Night, s |
|---|---|---|---|---|
| Databases, 044eaa8 and 3e6d2c0 | 102, 59 | 4,985, 1,663 | 1,201, 736 | 9.1, 6.1 |
| Mixed | 86, 65 | 4,397, 3,158 | 1,151, 791 | 8.8, 6.6 |
| Incompressible | 104, 110 | 6,140, 6,128 | 523, 504 | 13.0, 13.2 |

On a quiet machine of 32 cores, where fresh pages are dearer, at seed 2. The first figure is one run of 044eaa8, and the range is three runs of c7ad7a2, which
precedes cf4a083. Both tables include other work of the same hours, on the links and the index.

| | Nodes' CPU, s | Last commit, s | Night, s |
|---|---|---|---|
| Databases | 236; 89–93 | 8.5; 3.7–4.0 | 9.4; 4.4–4.7 |
| Mixed | 153; 113–121 | 5.7; 4.0–4.3 | 7.1; 5.8–6.5 |
| Small files | 31; 28–31 | 1.4; 1.3–1.4 | 2.4; 2.4–3.7 |

## A third round

The profile was flat, so I asked the heap instead. A mixed night at scale 0.5 brings 590 MB, and its nodes allocated **13.2 GB**, pools and all. A
`sync.Pool` keeps one item where only its own processor finds it, and drops the rest within two collections. A node has six processors, sizes that
vary, and several collections a second, so half of the requests for a buffer missed, and a segment's workspace with its compressor was built again and again.

| Change | Measured | |
|---|---|---|
| Shelves that outlast collections, and lent buffers for bases, uploads, shard reads and relayed segments (5f7c6fe) | 4.2 GB allocated | Kept |
| A site's own backups get seven of eight contested turns at a processor, and a segment that needs only hashing doesn't queue behind deltas (5f7c6fe) | Not measured apart | Kept |
| A host's small write doesn't wait to share a pack with work from other sites | Not measured apart | Kept |
| 128 spare bytes for zstd's decoder, not 16 (16b7753) | Its inner loop took 29 ms for 48 MB, not 46 | Kept |
| A host starts with three compressible uploads, and adds one for each reply (25ede37) | 6.1, 6.5 and 6.4 s against 5.5, 5.9 and 5.9, though on a machine that was busier for the first three. The links filled no sooner | Reverted |
| Two processors for long computations, not three | 5.8 and 5.2 s against 5.9 and 5.2 | Not committed |
| Uploads of 8 MiB | Databases at 0.6: the same processor time, and 6% fewer bytes. Mixed: 5.6 and 5.8 s against 5.9 and 5.2 | Not committed |
| Compression and deltas on threads of `nice` 10, on hosts and nodes | **5.2, 5.4 and 5.1 s against 5.5, 5.9 and 5.9.** In another pair, 6.5 and 5.0 against 5.9 and 5.2 | Not committed |

Times are of the mixed night at seed 3, on 32 cores with nothing else running, but whose host had other guests. Three times in a row are three
successive nights. The lab's usual night is the first.

The second round had tried the decoder's faster copies and found no gain. It had never reached them: the library wants 32 spare bytes, and
the profile named `decodeSync_safe` all along.

**Low priority was the one change that filled the links from the first second, and I left it out.** It works by taking processors from other
*processes*: the lab's hosts and nodes, which at a real site are other machines. There it would shorten no night. And a starved thread holds up its
whole process at each collection, so a node that shares its machine with anything busy would begin to miss heartbeats.

### The search for deltas

All segments of one mixed night at scale 0.6, encoded again on one core. "Other" is programs, source files, and noise that had a hint.

| Shortest match; every nth byte of a base indexed | Databases, MB | Logs | Other | Processor, s |
|---|---|---|---|---|
| 16; 8 | 6.64 | 12.06 | 47.7 | 3.4 |
| **24; 8** | 6.84 | 11.33 | 47.6 | 3.6 |
| The same, with zstd's next level for the literals | 6.85 | 11.18 | 47.5 | 4.4 |
| 40; 16 | 7.37 | 11.19 | 47.8 | 3.1 |
| 64; 32 | 7.58 | 11.42 | 48.4 | 3.0 |
| 128; 32 | 7.84 | 14.55 | 49.6 | 2.4 |

Nothing is better on both counts by enough to matter, so nothing changed.

## A fourth round: the ends of the night

Processor time was flat again, so I drew the three links into the farthest site in tenths of a second. These are mixed nights at `--scale 0.5 --rate 0.5` on 16 cores
of a busy machine, which keeps a full night's proportions. Two runs of one build differ by up to 0.6 s. Of a night of 5.0 s:

| | Seconds |
|---|---|
| The links are full | 3.85 |
| The first offer, its request and the reply each cross the WAN | 0.5 |
| Gaps in the first two seconds, while hosts and nodes compete for processors | 0.1 to 0.4 |
| [BBR's pause](transport.md#bbrs-pause), on one or two links. The lab's earlier night ends less than ten seconds before | 0.1 to 0.2 each |
| The links end apart, and a packet lost among the last costs a round trip | 0.1 to 0.5 |

| Change | Measured | |
|---|---|---|
| The host drops the hints of incompressible chunks that share no boundary with the old file (27b4ae5) | Seven pairs with `--idle 9s`, seeds 3 to 6: a mean of 4.92 s against 5.07, and sooner in five. Four had a first form of the rule. The same bytes | Kept |
| A link stops at its share from a third of its window, and not half; long links end a round trip sooner; a warm link's rate rises by an eighth of a sample | In a simulation with losses and pauses, 0.02 to 0.1 s sooner. In 14 nights each, a mean of 4.98 s against 4.95 | Not committed |
| That, with a window of 3.5 round trips and not 4.5 | Eight nights: 5.02 s against 5.00 | Not committed |

Before that change a node read and searched a sample of such chunks' bases, since a new media file is matched with the nearest name. That put a lookup and
a round of shard reads before the offers that should fill the links first. The gain is within the noise of seven pairs, but the rule is less code and reads nothing.
It loses the deltas of an incompressible file's first chunks, if their boundaries have all moved.

**A wrong guess: that the scheduler's estimates made the links end apart.** They are wrong, once reading 63 MB/s on a link of 25, because the rate is a maximum and a lost
packet is followed by a burst. But with better ones the nights were no shorter. The timelines suggest that a pause or a loss after their last requests is what parts them.

**Another: that logs travel badly as deltas against yesterday's log.** They shrink 6.7 times. zstd alone on the whole file gives 6.5 at its default level, and 8.0 at level 7, at a
quarter of the speed. That would save 6 of the 26 MB that the night is over its target.

## A fifth round: passes over the bytes

A databases night at scale 0.4 cost the nodes 30 s, and only expanding (4.3 s) was more than a tenth of it. Whole nights on a busy machine differ by 15%,
so each change was measured where it acts. "Decoding" is applying, hashing and storing 180 MB of that night's segments on one core.

| Change | Measured | |
|---|---|---|
| A chunk is hashed on the caller's goroutine (32659ea). The library starts others from 64 KiB | 100 kB: 36 to 42 µs of processor time before, and 20 to 21 after | Kept |
| Patches are made in reused memory (a5b6f6d) | Decoding allocates 22 MB, not 85. Its time was within the noise | Kept |
| The fastest level compresses a chunk as one zstd block (87713d8). The order of two options had given it blocks of 64 KiB | 3% less time to compress and to expand, and 0.07% fewer bytes | Kept |
| A segment's literals go into a lent buffer (09ebf66) | Growing them caused 5% of the nodes' page faults in a databases night, and afterwards 2% in a mixed one. Not measured on one workload | Kept |
| Each patched chunk is hashed and stored as soon as it is made (f961ff8) | Decoding: 264 ms against 317, in four runs of each at once. Comparing a chunk with its bases fell to a fifth | Kept |
| A receiver doesn't hash a delta's bases (c6d7b4e) | That hashing was three quarters of 1.3 s in a full night's profile | Kept |
| A smaller table for the delta search | Building it: 2.4 s against 3.1, for 0.4% more bytes on the wire | Not committed |
| Ten bits of a match's surroundings beside its place, to spare a look at the base | Looking up: 2.5 s against 2.6, and building 3.7 against 3.1 | Not committed |
| Tag and place written as one word, and the tags copied out afterwards | Building: 2.6 s against 3.1, but probing 2.4 against 1.7 | Not committed |
| `GODEBUG=madvdontneed=0` | No fewer faults. Nothing is given back between nights, so each is a page's first use | Not committed |
| Hosts find matches with S2, and convert them to zstd | See below | Not committed |

Together they took 6% off the nodes' processor time, and **did not shorten the night**. These are three alternating databases nights of each build, at seed 3 on a quiet
machine of 32 cores. The first run without them shared its host with busy guests.

| | Nodes' CPU, s | Hosts' CPU, s | Night, s | Sent, MB | Largest node, MB |
|---|---|---|---|---|---|
| With the six changes reverted | 78.3, 72.8, 70.7 | 25.3, 22.5, 22.4 | 4.20, 3.90, 3.86 | 206–209 | 978–1,152 |
| With them (00a436c) | 70.3, 68.7, 68.0 | 23.6, 23.4, 22.6 | 3.90, 3.70, 3.93 | 204–208 | 920–945 |

A receiver need not hash bases, because a chunk that matches its name proves every stretch that was copied into it. The sender still hashes its own. If neither
did, a wrong index at both could leave a patch that names one chunk and was made from another.

**Converting Snappy's matches to a zstd frame is the largest gain that was left out.** It compresses databases and dumps in 62% of the time, which would
take about 6 s from the hosts' 24, and expands as fast. But it stores 3.6% more of them, and 12% more of logs, which it compresses no faster. The library has also deprecated the converter.

**A busy machine makes nights useless as a measure.** With a load of three to seven times its cores the links look slow, and the nodes [code harder](coders.md):
the same night took from 65 to 118 s of their processor time, and sent from 208 down to 168 MB.

## What remains

- **Mixed is bound by its links,** and loses about a second at its two ends. Sending first segments unasked would save up to a round trip, and was not built.
- **Its bytes can't fall to half of restic's by better deltas.** At seed 3 the segments came to 1,228 MB, and `zstd --patch-from` needs 1,222. Of those, 1,127 are incompressible: the media, and
  rotated logs that the host had gzipped. Headers, acknowledgements and names add 4.8%.
- A software update reaches every site at once, so a site often wants only part of an offered segment. The sender then encodes that part again, and no third site can relay it. That was
  218 of 1,912 fetches, and 3% of the nodes' processor time.
- On [separate machines](separate-machines.md) of two cores, a site that was saturated by uploads sent less during them after these changes than before. The links' gateways had also moved
  to other machines, and the two causes were not told apart.
- The small-files night is not bound by processors: its hosts have committed after 1.4 s.
- In the databases night the largest items are the hosts' compression, at a sixth of all processor time, and expanding five times over: the upload, and the old version at each site.
  Storing patches at the first site too would spare the compression, and make most restores three times as slow.
