# Random reads of a saved disk

## The problem

A host may read only the chunks of its own snapshot. A node checked that by opening the manifest until it met the name, and remembered the result for a minute.
That is cheap for a restore, which walks in order. A running guest reads anywhere, at any node, after any pause. One such read of a 128 GiB image had opened 43 MB of manifest.

## Options

| The request carries | For | Against |
|---|---|---|
| The names of the nodes from the root | No state at the site | Every traversal and cache on the host must track parents, and each level is still a round trip. Not built. |
| A path and a range, and gets the bytes | One round trip | The host can't check a part of a chunk, or say which chunks it has. Not built. |
| A path and a range, beside the chunks' names | No state. The host's checks, cache and failover stay as they are. | Two round trips if the leaf is not cached. Chosen. |

The site follows the path and the range from the root, and hands out only what it meets. What it opens depends on the place alone, so its time says nothing about other chunks.
A node comes with those below it on the way, so a tree of any height takes one round trip.

Restores, listings and a backup's bases still use the search. Their batches span thousands of files, and they walk in order.

## Measured

`test/image-speed` runs six nodes, the host and fio on eight cores. Other work shared those cores, so the rates vary by a factor of three, and the CPU times by a half. No WAN was measured.

With an image of 1 TiB in 16.8 million extents, on spindles that were cold at the first of five starts:

| | Search (`mount`) | Place (`mount` and `image serve`) |
|---|---|---|
| The first read | 14 to 76 ms | 6 to 69 ms |
| The next 16, at once | 2.9, 0.6, 1.4, 1.6 and 0.07 s | 0.06 to 0.16 s |

The first version of this test timed only the first read, and showed no gain. A lone new reader asks one node for every level, and the search follows it down.
It is slow once the host has the upper levels and asks another node. The test still favours the search, since its 256 distinct chunks are all in the first leaves.

With 1 GiB of random bytes:

| | Aim | `image serve` | `mount` | `mount` before |
|---|---|---|---|---|
| Warm 4 KiB reads a second, 16 at once: median and range | 5,000 | 4,280; 1,720 to 6,040 | 4,200; 1,830 to 4,650 | 1,310 to 5,600 |
| The first 48 cold ones, a second | 375 | 135 | 146 | |
| In sequence, as a share of `dump` to `/dev/null`: median and range of 15 | 85% | 65%; 48 to 93% | 59%; 22 to 77% | 24 to 64% |
| As a share of `dump` into a pipe: median of 10 | | 88% | 79% | |

**Warm.** A read costs about 0.35 ms of CPU at the host and 1.0 ms at the site, so eight cores allow about 5,900 a second. The place changes nothing in so small an image.
The site's profile is flat: three calls for each read (front, index, shard), with 24% in system calls and 9% in checking credentials.

**Cold.** Six spindles give 750 seeks a second. Each read fetches a window of about 3.5 MiB, which takes 26 ms, so 230 is the limit. Reaching 375 needs reads of only the frame.
The front can now tell a random read by the length of its place, and does not yet pass that on. A run of three seconds showed 670 to 1,990, but only because the nodes soon held the whole image in memory.

**In sequence.** The host spends 2.9 s of CPU on a GiB, where `dump` spends 1.4. Of the difference, about 0.35 s is the socket, 0.3 s the cache's copy, and 0.4 s decoding the same nodes for each request.
Each of these was tried alone, three times:

| Change | Host's CPU for a GiB | MB/s |
|---|---|---|
| None | 3.8, 2.8, 2.7 s | 329, 841, 907 |
| Fetch ahead in steps of 2 MiB, not 1 | 2.8, 3.1, 2.6 s | 664, 756, 846 |
| A cache of 56 MiB, not 128 | 3.3, 2.7, 2.6 s | 596, 874, 908 |
| No copy into the cache | 2.7, 2.8, 2.3 s | 690, 803, 1,000 |

None was kept. The first two are within the noise. With the last, one busy chunk keeps its whole reply alive, so the cache has no bound.
Keeping the decoded extents of a run's next 4 MiB, and a socket buffer of 4 MiB, were each within the noise over four runs.

## In sequence, a second look

The first look counted only the host's CPU. Most of the gap was at the site, which spent 5.8 s on a GiB through `image serve` and 4.3 s for `dump`. Each request costs it calls to nearly all its nodes, and there were too many.
`nbdcopy` sends 64 reads at once, and their goroutines start in any order. A run allowed for eight, so one reader became several short runs.

Each row adds to those above. The figures are for a GiB of noise, from six nodes in memory on four busy cores. Compare them only within a series, whose runs alternated.

| Series | Change | `image serve`, MB/s | The site's CPU, s | `mount`, MB/s |
|---|---|---|---|---|
| 1 (`dump` 756 to 834) | None | 518 to 635 | 3.7 to 4.6 | 444 to 499 |
| | The cache keeps a reply whole, and copies nothing | 539 to 575 | 4.2 to 4.6 | 481 to 618 |
| | Requests grow to 4 MiB | 384 to 502 | 4.7 to 5.3 | 495 to 636 |
| | A run keeps the extents that are ahead of it | 442 to 663 | 3.7 to 5.7 | 588 to 686 |
| 2 (490 to 721) | None | 314 to 428 | 5.5 to 5.7 | |
| | A long run allows for 64 reads out of order | 337 to 617 | 3.5 to 5.4 | 361 to 565 |
| 3 (546 to 662) | None | 329 to 410 | 5.7 to 7.0 | |
| | A read joins the longest run that it fits | 438 to 518 | 4.1 to 5.0 | |

Larger requests made `image serve` slower until its reads were one run. A cache of whole replies keeps its bound, since a busy chunk now pays for all that it keeps alive.
`cp -a` of the Go sources, and `tar` of every tenth file, fetched the same bytes as before. Sixteen readers took 229 MB, against 243 MB.
Raising the kernel's read-ahead for a mount to 1 MiB gave 351 to 582 MB/s in series 2, and was not kept.

**On 32 idle cores only `mount` gained.** The builds alternated three times, with two copies in each run. These are medians and ranges:

| | Before | After |
|---|---|---|
| `dump` to `/dev/null`, MB/s | 1,630; 1,320 to 1,810 | 1,550; 1,210 to 1,770 |
| `dump` into a pipe | 850; 730 to 960 | 830; 700 to 940 |
| `image serve` | 900; 800 to 980 | 870; 760 to 910 |
| `mount` | 540; 290 to 600 | 860; 800 to 890 |
| Random reads a second through `image serve` | 5,290; 5,180 to 5,720 | 5,180; 4,980 to 5,520 |
| Through `mount` | 4,220; 4,220 to 4,370 | 4,270; 3,900 to 4,380 |

With cores to spare, `image serve` runs at the rate of a pipe, so its one socket is the likely limit. A larger socket buffer and several connections were not tried there.

**Random reads did not get faster.** Of the site's 1.2 ms, system calls take 22%, the shard's read 10%, Raft 10% and credentials 6%.
Sending all to the leader took 1.19, 1.14 and 0.88 ms against 1.18, 1.58 and 1.36. That would put every guest on one node, and was not kept.
One request for several places might save a third, but a cold read would then hold up the others. It was not built.

## Decisions for a reader that runs for days

- **Several runs.** A file followed one run of reads, so a guest's scattered reads would have stopped the reading ahead for the job that moves its disk. It now follows 16.
- **Wait, and don't fail.** A guest takes an I/O error for a bad disk. So reads wait while sites are away, and a silent site gets 5 s in place of 30.
- **Replace the pin.** A site drops no pack that is condemned while a pin lasts. The server takes a new pin every five minutes, at every site, and then ends the old one.
- **One sparse file as the overlay.** A log would need compacting, and qcow2 would need QEMU beside every server. Two bits for each block cost a second sync, and only in a flush that covers new blocks.
- **Restore by the manifest's own cuts.** The target is hashed at the saved extents, so nothing is chunked again, and only lacking chunks are fetched. Writes are cut at 4 KiB, so that holes line up with the target's blocks.

## A real guest

Debian's Linux 6.1 ran under QEMU 7.2 without KVM, with its ext4 root on `image serve`. It started, checked a file of 64 MiB, wrote 16 MiB and powered off in 4.5 s.
After the server was killed and started again, a second boot found what the first had written. `test/images` boots a one-sector guest, and moves its disk between three of its writes.
