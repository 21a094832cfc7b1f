# Storing a delta as a patch

## The problem

The first design had deltas on the wire only, so that collection and restores never follow a chain. On the databases
night a site was sent some 70 MB, and then compressed 1.6 GB and coded and wrote the result. [The profile](night-cpu.md) gave compression 27% of the
nodes' processor time. The four sites wrote 5.0 GB to a disk that took 1.7 GB/s at best, which is three seconds of a night
that should take four and a half.

## Options

| Option | Evidence | |
|---|---|---|
| A faster codec | S2 compresses 3.2 times as fast and stores a third more | More writes, for good |
| Tuning zstd: blocks of 128 KiB, the decoder's unchecked copies | 155 MB of chunks took 0.93–0.97 s to compress before and 0.90–0.95 s after. Expanding took 0.24–0.25 s either way | No gain; not committed. The copies [were never reached](night-cpu.md#a-third-round) |
| Keeping the unchanged compressed parts of a base | Not built. With an edit in one row of fifty, parts small enough to survive would compress badly, and all would still be written | |
| Storing the wire's delta, in chains | Not built. A delta has several bases, so what a read needs fans out with each night | |
| **Patches on whole chunks only** (e4ce824) | Below | Chosen |

When a delta's base is itself a patch, the two are composed, which needs no search. So a patch holds all edits since
the last whole version, and when those reach half the chunk it is stored whole again.

## Keeping the bases alive

Marking a patch's bases by name was the obvious way, and has a hole. A dead patch stays in the index until its pack is
emptied. Its bases are not marked and go, and then a backup that sends the same bytes is told that the site has them.
The gate would also have needed each chunk's bases in the index.

So the dependency is between packs, and lives in the pack table. One rule holds it: no command leaves a pack in the table
without those that it leans on. That is true whatever collection decides, and a property test applies the commands in any
order. A pack is as weak as the weakest that it leans on, so the gate, the marks and the index did not change. Patches have
packs of their own, or the leaning would be transitive, and emptying one old pack would rewrite the store's history.

The price is that collection moves a base only by storing its patches whole. Emptying an expired base under eight
nights of patches would make the site larger, so a pack's garbage is discounted by that growth.

The site that takes a backup at first stored it whole, since the host had already paid for the compression. It [now stores patches too](ingest.md#edited-chunks-are-not-compressed), for hosts on a fast LAN.

## Measured

Eight nights in a row, `--workload databases --scale 0.3 --seed 4 --nights 8`, on 14 cores of a busy machine, one run
each. Both are 2245c29, one with `Condense` made to return blocks. The databases grow by 6% a night.

| Night | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Nodes' CPU, s, whole chunks | 31.3 | 32.4 | 32.9 | 34.7 | 38.1 | 42.1 | 45.0 | 49.1 |
| With patches | 24.9 | 29.4 | 31.6 | 36.7 | 33.2 | 35.4 | 38.5 | 42.3 |
| Stored at four sites, MB, whole chunks | 1,489 | 1,583 | 1,683 | 1,780 | 1,899 | 2,016 | 2,130 | 2,249 |
| With patches | 492 | 535 | 613 | 660 | 712 | 776 | 823 | 887 |

**The lab's usual night is the first, which flatters patches.** It saves 21% of the processor time here, and the next seven save 10%
together, because reading a base then takes two steps. In the fourth night that doubled the calls to read shards (6,462 against
3,037), for about the same bytes. Reading 128 patches' bases at once, not 32, brought that to 5,161, and the night from 30.7 to 28.3 s
against 34.6 s without patches (3e6d2c0). The saving in disk lasts: 61 to 67% of the mesh's, and over four fifths at a receiving site.
No run was long enough to show many chunks being stored whole again.

## What it costs

Restores of patched chunks, since the node must apply them and compress the result for the host. These are 4 MiB reads of text from six nodes in
one process on 14 cores, decoded as a host would (`go test ./internal/site/store -run '^$' -bench Restore -benchtime 300x`):

| | Whole | Patches |
|---|---|---|
| One reader | 538 MB/s | 218 MB/s |
| Twelve readers | 4,038 MB/s | 1,227 MB/s |
| Processor time for a read, with twelve | 11.9 ms | 42.8 ms |

A site that serves such chunks to another, as for a backlog, pays the same. A read takes a second round of lookups and seeks, which
was not measured on spinning disks. Damage beyond parity now also takes the versions that are patches on what was lost. And the
bytes of a forgotten snapshot can stay on a site's disks as bases.
