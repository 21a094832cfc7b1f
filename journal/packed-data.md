# A fleet of packed data

## The problem

The links end a real night, and much real data crosses them nearly whole although it barely changed. The lab could not show that: its only compressed files were gzip, which sites open, and noise.
A gain on such data would have had nothing to be measured on. [The manual](../docs/dev/packed.md) describes the fleet that was built.

## Choices

Only the chosen way was built in each case, so the others have reasons and no figures.

| Question | Chosen | Not chosen |
|---|---|---|
| Who compresses | The real programs, with two versions of gzip, xz and zstd. A missing one is an error | Falling back to another encoder, as `databases-gzip` does, changes a figure without a word |
| Hosts' content | Each has its own | One dump in eight forms is cheaper to make, but a search for bases by content would find seven of them for nothing |
| Bytes for each packing | A new mesh for each, counted by the link | On one mesh the plain form becomes the base of the others. The nodes' own counters leave out headers, and may differ between programs |
| Releases of software | Go's programs, linked again, among real files | Debian's updates are truer, but need a network, give only two nights, and leave the archive |
| The same bytes twice | A cache. The seed fixes the content | PostgreSQL's files hold times and random keys |
| A long night's effort | A link of 20 Mbit/s | A switch in the product would not work with a released program |

The test that unpacks every packing found one fault. `debugfs` made a folder with an absolute name inside the current one, and exited with 0 after each write that then failed. Any complaint of it is now an error.

## First figures

Seed 1, scale 1. All ran on eight shared cores of a machine of 32, whose load was 40 to 190. **Trust the bytes of what is not opened, and no time.** Every restore was equal.
"New" is 5638f362, and 28b0f987 in the fleet's first run. They choose bases and open files as 0cc2512b does, so the differences between the two columns are noise.

| The fleet, on links a twentieth as fast | 0cc2512b | New | borg |
|---|---|---|---|
| Load 135 to 190 | 65.0 s, 715 MB | 56.5 s, 649 MB | 136.7 s, 891 MB |
| Made again; load 40 to 160 | 38.0 s, 602 MB | 46.7 s, 676 MB | 141.0 s, 919 MB |
| The same data; load about 80 | 50.3 s, 652 MB | 55.3 s, 689 MB | |

So 0cc2512b is 2.1 to 3.7 times as fast as borg, on 65 to 80% of its bytes. The aim is 5 times, on 40%. restic was not run.

| MB on the link | 0cc2512b | New | Plain, new | `--patch-from` | CPU s, new: sender, receiver |
|---|---|---|---|---|---|
| Dump | 1.46 | 1.45 | | 1.09 | 1.0, 0.6 |
| As gzip, pigz or `-Fc`; five packings | 1.6 to 2.9 | 1.6 to 1.8 | 1.45 | | 9.4, 7.5 |
| As zstd 1.5.4 or 1.5.7 | **31.6** | **31.5** | 1.45 | | 0.8, 1.0 |
| As xz 5.4.1 or 5.8.3 | **20.9** | **20.9** | 1.45 | | 0.6, 0.6 |
| Data files | 6.5 | 6.4 | | 3.0 | 2.3, 1.3 |
| As tar.gz | 4.0 | **30.0** | 6.4 | | 18.6, 7.2 |
| As tar.zst; at level 9 | **46.8; 38.0** | **46.8; 38.0** | 6.4 | | 1.2, 1.3 |
| Their log | **37.3** | **33.3** | | 4.2 | 15.2, 9.8 |
| Software | 1.9 | 1.9 | | 2.1 | 0.6, 0.4 |
| As layers: tar; gzip; zstd | **9.6; 9.1; 13.1** | **9.6; 9.0; 13.1** | 1.9 | | 3.9, 2.2 for gzip |
| As packages: xz; zstd | **10.3; 11.5** | **10.3; 11.5** | 1.9 | | 0.4, 0.4 |
| Disk | 2.3 | 2.4 | | 2.6 | 0.7, 0.6 |
| As qcow2; with zstd; as VMDK | **13.7; 12.2; 12.6** | **13.5; 12.2; 12.6** | 2.4 | | 0.6, 0.6 |
| A second machine | 0.37 | 0.37 | | 0.17 | 0.5, 0.2 |
| Jars; a war | 0.32; **5.7** | 0.33; **5.6** | 0.16 | 0.13 | 1.3, 1.0; 0.3, 0.3 |
| Spreadsheets: edited; renamed | 0.06; **5.3** | 0.06; **5.3** | 0.05 | 0.02 | 1.5, 1.1; 0.6, 0.5 |
| Logs: gzip; zstd | 1.6; **3.0** | 1.6; **3.0** | 1.6 | 0.96 | 1.2, 0.8; 0.4, 0.2 |
| A gzip dump of 344 MB, at 400 Mbit/s; new is 28b0f987 | **219** | **197** | 16.2 | 11.8 | 99, 38 |

`--patch-from` at level 12 is a yardstick, and no true floor: the product beats it on programs.

**What sites can open is not always opened.** In a first run of 0cc2512b, at a load over 100, the gzip dump took 22.7 MB, the dated one 9.7 and the tar.gz 33.2. The tar.gz took 4.0 in only one run of three.
The likely causes are the 15 s that a request waits for opening, and the rule that a starved link asks for no savings. Neither was traced.

## The gaps, ranked

Each packing's bytes over its floor, times its share of the fleet, for one copy of a night. The floor is the plain content's bytes, and `--patch-from` for the database's log. The shares are a guess at a real fleet, made before any run.

| | Gap | MB |
|---|---|---|
| 1 | Deflate that could be opened and is not, on busy cores. This is what the other rows leave of the 200 to 238 MB measured | 60 to 97 |
| 2 | zstd under a steady name: dumps 32, data files 18, logs 2 | 52 |
| 3 | Bases that only content can find: the database's log 12, renamed spreadsheets 6, gzip layers 5 | 23 |
| 4 | Deflate inside qcow2, VMDK and a war | 17 |
| 5 | zstd layers, which need both 2 and 3 | 11 |
| 6 | xz | 10 |
| | The floors | 29 |

borg sends 306 MB a copy, so 40% is 122. Closing the first gap alone leaves 46%, and closing the first two leaves 29%. The first may shrink on idle cores: measure that before building anything.
The large dump is not in this fleet. It alone sends 180 to 200 MB too much.

## What the fleet leaves out

Real security updates, bzip2, encrypted data, buckets, and a second version of Java or PostgreSQL. Its spreadsheets come from Info-ZIP, and not from an office program. Only seed 1 has been measured, so all others are fresh.
