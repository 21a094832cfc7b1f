# Archives, and reading disks with no node

## The problem

Nothing could be restored without a running site. There was no offline copy to put in a safe, and a heap of intact disks with the kit beside it gave back no file.

## How the commands reach the folders

| Option | Verdict |
|---|---|
| A second source of chunks and of snapshots, chosen in each command | Ten commands, and the search for `latest`, speak to a site. Each would get a second path. Not built. |
| Start real nodes on copies of the disks | It needs room for the copies, ports and a quorum, and does nothing for archives. Not built. |
| **Answer a site's reading calls inside the process** | Three places in the command line know of it, and `mount`, `image` and `export` came free. It costs three copies of each byte, and is still quicker than a site ([figures](../docs/archives.md#time-and-memory)). |

A call inside a process has no heartbeats, so the client would take the stand-in for dead while it indexed. That check is off for it, and a test waits three virtual hours.

## What an archive adds to a seed disk

A seed disk may lose anything, since the WAN makes it good. An archive may not.

- **Manifest nodes are there twice.** With one copy, a sector in the root node costs the whole snapshot, and the files can't even be named. The copy is 1.9% of an archive of source code, and 0.06% of one large file. With every `.packs` file deleted, `check` still names each file. Parity would repair data too, but a second archive does that and survives a lost disk.
- **The label has a checksum.** One flipped bit in the word `volumes` leaves valid JSON that counts none, and the next export would overwrite the first volume. A folder with volumes and no label is refused for the same reason.
- **An export walks one whole manifest of each dataset.** Starting from the archive's last snapshot would save that walk. But the site may have freed that snapshot, and the archive may have lost part of it.
- **It does not read what it reuses,** unless given `--repair`. Adding a month would otherwise read seven years.

The key derives from the kit's seed and the archive's random name. One key for all archives would need no label, but an administrator who fetched it once could read every later archive.

## Reading a site's disks

The reader ignores the pack table, although the disks have a copy. It believes only packs, enters every copy of every chunk, and tries them in turn. That one rule covers a pack that collection had half copied or half deleted, one with shards of two codes, and a torn twin of a shard.
Dropped packs can hold two chunks as patches on each other, so a base is read only from whole copies.

A read goes straight to the bytes, or to the same bytes of other shards, and the frame's tag judges them. Only if that fails are all shards read and checked page by page, by the nodes' own code. Packs without a trailer are searched only once a chunk is missed, since a hole costs an AES block for each byte: with three of six nodes missing, 1.6 GB took 25 s of CPU. So the reader first says how many packs have too few shards.

Eight nodes were killed 20 times, 31 to 307 ms after `gc` began, and 11 times before it had ended. Each time, six random nodes' disks restored the snapshot and passed `check`.

## The index

Three billion names don't fit in memory, so the index is a Pebble table in `TMPDIR`. `BenchmarkIndex` enters packs of 256 chunks. The two variants ran at once on four cores:

| Variant | Packs | ms a pack | Bytes a chunk | µs a lookup | Peak MB |
|---|---|---|---|---|---|
| Bloom filters and compression, as the seed export had | 16,000 | 0.49 | 28 | 179 | 157 |
| | 160,000 | 0.69 | 30 | 287 | 119 |
| **Neither** | 16,000 | 0.51 | 35 | 54 | 117 |
| | 160,000 | 0.62 | 37 | 136 | 118 |

The guess that filters help was wrong. The likely cause is that a filter is read whole, and they don't stay in the cache. The two changes were not measured apart.

At 12 million packs that suggests about 1 ms a pack, or 3.3 hours. The seeks cost more: 11 headers and a trailer for each pack are 144 million, or 11 hours on 36 disks. Neither was measured at that size, nor anything on spinning disks. Keeping the index between commands would spare all but the first, and was not built.

With `TMPDIR` full, Pebble retried its flush for ever and the command hung. The seed export had the same table. The command now ends with an error.
