# Cold restores and cold nights

## The problem

A cold restore got 31 to 40% of a site's sequential rate, where the target is 40%. With nothing on flash, the busiest spindle worked 1.5 times as long as a night's links.
The lab had no way to make flash cold but to leave it out, so `--cold-flash` now backs up noise until only manifests and trailers are left there.

## Reading far ahead, which was built and taken out

A restore's workers hold 48 MiB, or three packs. I expected that to leave half of the spindles idle. So the host ran 256 MiB ahead and announced the chunks, the site found them and the bases
of patches, and each node read them into memory (58a6401). A trace then showed the processors idle until the disks had finished, so announced reads were served in the order of need and not in the sweep (d990574).

MB/s on the lab's spindles, at the origin and at another site. All but the first row are from a virtual machine of eight cores, without flash.

| | Announced | Not announced |
|---|---|---|
| 1 GB of noise, six nodes, on 32 cores | 541, 513 | 561, 553 |
| 520 MB of noise, twelve nodes, twice | 600, 476; 505, 495 | 503, 532; 553, 592 |
| A database of 812 MB after three nights | 398, 436 | 412, 481 |
| A database of 450 MB after 30 nights, twice | 239, 336; 241, 298 | 233, 326; 238, 291 |

**The guess was wrong.** The trace without announcements has 10 to 12 reads at the six disks nearly all the time. Each request of 2 MiB has a whole shard read around it, and
a file's chunks lie in several packs, so the workers are already far ahead of themselves. It gained 3% at best, and went out again (b5686c9). [On twelve spindles with more cores](restore-speed.md) it came back.

Skipping the first fetch of the manifest on a LAN, so that files start sooner, made a source tree slower: 0.94 s against 0.84. It was not committed.

On the virtual machines a restore into `/dev/shm` fell to about 200 MB/s after its first second, with every worker waiting to write. I take that for the first touch of memory that the machine's host has yet to supply.
It would explain why restores there were "no faster from memory".

## What limits a restore

With cold flash, from `--workload mixed --scale 1.5 --sites 2`, and as shares of 1,200 MB/s:

| Host | MB | At the origin | Elsewhere | Reads at the origin |
|---|---|---|---|---|
| Media | 231 | 44% | 44% | 80 |
| Database | 229 | 40% | 43% | 129 |
| Logs and a small tree | 121 | 30% | 28% | 88 |
| Source tree | 145 | 22% | 21% | 168 |
| A larger database after three nights | 610 | 44% | 51% | 451 |
| After 30 nights: media | 579 | 34% | 35% | 329 |
| After 30 nights: a database | 450 | 20% | 25% | 902, and 813 on dccff2f |
| After 30 nights: a small database; a small tree | 40; 29 | 7%; 6% | 8%; 5% | 209; 150 |

The last four rows are from other scales, and those after 30 nights from eight cores. The target is 40%, and 25% after 30 nights, so small hosts and the old database at its origin miss it.
That database costs another site 500 to 560 reads. I take it that the origin stores patches upload by upload, while the other gathers them by backup.

The busiest spindle works for half to four fifths of each restore, so what is left is the layout. A pack of a megabyte is four shards on four disks, and costs four seeks. Small hosts write such packs, and so does
each night's share of patches. Coding them narrower would save seeks and cost up to twice the space. A pack's proper width also follows from its size in the replicated table, so that is a change of format. It was not tried.

## Three nodes read everything three times

On three nodes every pack is mirrored, and each node read its own copy. A host spreads its requests, so all three spindles fetched nearly every window. Nodes with spindles now agree on one copy.

| 433 MB of noise, at the origin and elsewhere | MB read | MB/s of 600 |
|---|---|---|
| Each its own copy | 1,084, 1,214 | 135, 124 |
| **One copy** | 500, 632 | 257, 205 |

## A cold night read each base two or three times

A log of the windows showed 3.1 GB read at one site for 1.3 GB of distinct windows. A window lay on huge pages with up to 2 MiB to spare, so 160 MiB of memory held a fraction of that. It went after 5 s, and a used window never went to flash.
Windows are now copied into buffers of their own size, have 256 MiB, and stay for a minute unless the node stops reading. A night of two sites without flash went from 3,932 reads of 4.1 GB to 2,432 of 2.2 GB.

Flash was also trimmed only once a sixteenth was left, so a burst of shards found no room and went to the spindle one by one. It now keeps more free. I did not measure that apart.
With both, the mixed night at full size with `--cold-flash` gave the busiest spindle 1.99 s of work against a bound of 3.69 s, or 2.15 s with what it wrote afterwards. That is one run. The earlier 1.5 was at 0.3 of the size, where shards are smaller.

Those virtual machines had no flash by accident: the tier kept off the last quarter of its file system, and theirs was nine tenths taken. Every shard then cost a sync, and nothing said why. It now takes a quarter of what is left.
