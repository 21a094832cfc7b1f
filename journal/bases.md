# Finding a delta's base

A delta is only as good as the old bytes that it is given. The host names them: it chooses an old file for each file that it reads, and
then the chunks of that file which each new chunk overlaps. The question was how much each way of choosing the file earns.

## Whole nights

5f73308 with `Likeness.Match` cut short after each rule, at seed 3 and scale 0.5, one run each. Every restore equalled its source. The machine was
busy, so only bytes are given. Chunks that a site already has are never sent, whatever the rule, and manifest nodes were deltas throughout.

| The old file is | Mixed: WAN; stored, MB | Databases | Small files |
|---|---|---|---|
| None: no deltas | 1,076; 2,143 | 1,225; 2,364 | 59.6; 136 |
| The one with the same path | 837; 1,911 | 606; 1,523 | 53.4; 138 |
| Or one with the same content, first chunk boundary or inode | 652; 1,581 | 124; 850 | 53.1; 138 |
| **Or the nearest name in the same series** | **650; 1,607** | **105; 822** | **52.8; 138** |
| The true old version, by `zstd --patch-from`, without headers | 610 | 89 | 59.6 |

I expected names to matter most, since a dump has a new date each night. But most dumps also keep their first chunk boundary, so that cheaper
rule finds them, as it does rotated logs. Names still take 15% off the databases, for the dumps whose first boundary moved.

## Not built at first

[A later entry](bases-by-content.md) builds this.
An index of sketches would find a base anywhere in the site, under any name and on any host. It would cost every chunk more index entries and every new
chunk more lookups. Headers take 4% of the WAN figures, so on these nights the rules are within 2% and 13% of a tool that is told the true old version.
What the lab lacks is a file that resembles only another host's, or one whose name and start both change. Those get no base today.

## A host across the WAN

Such a host has no copy of its old chunks, and sent each changed one whole. Keeping them in its cache would cost it a second copy of its data, and the cache may be lost. It now asks the site for
a hash of every 384 bytes of the chunks that it names as bases, and sends patches, as rsync does. The hashes are 0.8% of the old chunks, and each edit costs one or two such stretches.
A hash has three bytes, and a copy begins only where two in a row agree, so one misleads about once in a million chunks. The site checks every name, and the host then sends that batch whole. The site signs only chunks of the host's own base.

Over a link of 200 Mbit/s and 250 ms (`meshvault-lab remote --hosts 1 --versions`), a SQLite file of 55 MB with 2,000 rows updated took 30.8 MB in both directions with ab4c962, 1.77 MB with hashes
of five bytes, and 1.47 MB with three. Two rounds of hashes, coarse and then fine, should take about 1.1 MB, for another round trip and another read of the bases. They were not built. Nor does such a host open compressed files.

## A new host name

A standby's first snapshot had no base. An index of sketches would find one, at the cost described above. Instead the receiving site tries the two newest snapshots of other datasets with the same paths and the two nearest in
size, and takes the one that shares most chunk boundaries in a sample of the manifests. The first site marks such a backup's offers as worth waiting for if some of its large chunks are duplicates, if they are too few to tell, or
if another dataset has the same paths. A copy under other paths, in which every chunk has changed, is therefore still sent whole.

A SQLite file of 59 MB with 2,000 rows updated, on four sites over loopback. These are bytes of segments and uploads, without names and headers:

| | Host to site, MB | Between sites, MB |
|---|---|---|
| At home | 23.6, on the LAN | 0.35 |
| With signatures, which add about 0.7 MB the other way | 0.62 | 0.35 |
| Under a new host name; and under other paths too | 27.1, on the LAN | 0.38; 1.9 |
| With no base at all | 27.1 | 81.2 |

The 1.9 MB were one small upload that happened to have no duplicate chunk, and was sent whole. Since such uploads wait too, a file that costs a site 77 kB at home costs it 86 to 94 kB under a new name, whatever its path.
