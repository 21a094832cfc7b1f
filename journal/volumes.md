# Volumes, flash and the spindle's queue

## The problem

On cold spinning disks the first release's night took five times as long as on flash. Each shard was a file with two syncs, and bases
and restores were read about 100 KB at a time. A node could use one disk, and listed all its files at each start.

A spindle costs 8 ms an operation and moves 200 MB/s, so a seek is worth 1.6 MB. A mixed night brings each of a site's six spindles
about 250 MB, which is 1.25 s of a night whose links need 3.7 s. That leaves about 300 operations for everything, bases included.

All counts below are of requests that reached a [lab spindle](../docs/dev/lab.md), which is ext4 on a loop device. The machine was shared, so
times are the model's and not the clock's. Nights are mixed, at scale 0.3 on four sites of six, where the links' bound is 1.15 s. Each is one run.

## What a sync costs

A hundred writes of 512 KiB, each synced:

| Into | Writes | Flushes |
|---|---|---|
| A file each, and a sync of its folder | 300 | 200 |
| One file, appended | 300 | 200 |
| One file, after `fallocate` | 300 | 200 |
| One file that was filled with zeros before | 100 | 100 |

I expected appending to beat files, and preallocation to keep a sync out of the journal. Both guesses were wrong: an allocated extent is
still unwritten, and converting it is a journal commit. So volumes are not preallocated, which also keeps `du` honest, and the gain must come
from having fewer syncs. Zeros would double the bytes written, which shards can't afford but the site's log can. With everything on
one spindle, keeping zeros ahead of that log took the busiest spindle from 6.0 s of work to 4.9 s.

## Where a shard is confirmed

| | Syncs of shards for each spindle | Work of the busiest |
|---|---|---|
| Everything on the spindle, with group commit | 36, for 75 shards | 4.9 s, with the log and the index |
| Confirmed from flash, moved in runs of up to 32 MiB | 2, for 87 shards | 0.63 s, or 1.7 s with the cache cold |

Group commit alone gathers only two shards a sync, because hosts wait for each. Flash is what removes the syncs. It needs no redundancy of its
own, since a shard on flash is one shard of a coded pack like any other. Spindles wrote 1.00 to 1.06 bytes for each that they kept.

The tier is off when a disk shares a file system with the data folder, where it would only write everything twice. A first design let small packs
die on flash before they were merged. Packs are now written full, so that went before it was measured.

The tier costs processor time. A site's nodes spent 7.8 s on a gigabyte of noise without it, of which 0.65 s was in this layer, and 11.8 s with it, on
tmpfs. Most of the cost of reading shards back was the kernel's lock for marking pages as used. Keeping them in memory until they move gave 10.1 s.

## How much to read

With nothing cached but manifest nodes, trailers and the last 12 s of writes:

| Read around a miss | Reads in the night | MB read | Work of the busiest | A restore of 86 MB |
|---|---|---|---|---|
| 128 KiB | 6,896 | 1,935 | 3.9 s | 726 reads, 1.28 s |
| 1 MiB | 2,852 | 1,427 | 2.8 s | 157 reads, 0.41 s |
| **4 MiB, which is a whole shard** | 1,914 | 1,040 | 1.7 s | 100 reads, 0.26 s |

These runs counted each 1.25 MiB of a long read as an operation, so they understate the last row's lead. It surprised me that larger reads move fewer
bytes. A night wants most of a pack sooner or later, and I take it that small reads are joined across gaps that are then read again. A cold cache still misses the
bound by half. The cache holds about three nights at Halvard's ratios, and at these nights' scale every base was in it.

A window that was only sampled goes to flash, and one that a restore has used up doesn't, so a restore doesn't flush the bases.

The scrub at first read eight shards at a time, which is sequential only for large ones. Reading ahead by bytes lets the queue join them: 400 shards of
200 KB take 39 reads in place of 229. How much a scrub, a rebuild or a collection slows a night on spindles has not been timed on a quiet machine.

## Long requests need contiguous memory

A request holds 128 or so stretches of memory, and Go's heap is in pages of 4 KiB. Direct I/O was therefore cut every 512 KiB:

| | Ordinary pages | Huge pages |
|---|---|---|
| Moving 105 MB from flash | 212 writes | 35 |
| Reading 15 shards of 3.5 MB | 105 reads | 15 |

Asking for huge pages on fast disks cost 2.6% of a night's processor time for nothing, so only slow ones do.

## Choices that were not measured

- **Sums are checked only when a whole shard is read.** Beside the data they would cost a second seek, interleaved they would cost a copy, and in
  the map they would be a thousandth of the store. Every reader authenticates its frames anyway, and reads whole shards when that fails.
- **The map is Pebble with no log.** Eleven million shards would take about 700 MB as a Go map. After a crash the ends of the volumes are read again.
- **A volume is a sixteenth of its disk's data, from 8 MiB to 1 GiB.** A change from outside costs a read of one volume, a small store frees whole
  files, and 45 TB are 45,000 files to look at when a node starts.
- **Holes, and rewriting only under a quarter full.** That bounds what is written twice to a third of what has died.

## What went wrong

The property test cuts the power at each operation of the background work. It found that a cut during a move leaves two records that the map has
never heard of, and that the scan took the torn one and freed the good one. A scan now reads the first before it discards the second.

A node remembers disks that its command line no longer names, so that a forgotten flag loses nothing. The simulation then started a copy of a node
beside the original, and the copy used the original's disks. The list now says which data folder it belongs to.

`test/power-cuts` shuts ext4 down under a working site. 81 confirmed backups outlasted 24 cuts, half of them with flash, and no shard was bad. So did 214 through six cuts on XFS.

## Rebuilding

An emptied node of 0.54 GB came back at 69 MB/s on spindles, against the first release's 30. About a fifth of what it read came from flash.
Sources made 95 reads each in place of 1,250, and the new node 37 syncs in place of 148. With everything in memory both builds reach 360 MB/s: a rebuild moves
four bytes over TLS for each that it restores, and authenticates them. I left that check in, since it is what keeps a wrong shard from spreading.
