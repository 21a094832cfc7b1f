# The figures of earlier builds

This was [the page on performance](../docs/performance.md) until release 0.4 was timed. Many of its rows have not been measured since.

This page lists every target that Meshvault was given, with the figures of [releases](../CHANGELOG.md) 0.1 and 0.2. Only [one section](#release-04-on-a-store-with-history) times later ones. The misses are in bold.
In 0.2, a night on spinning disks is three and a half times as fast as in 0.1, and nights with databases about 1.4 times. The nodes take a third to two thirds of the processor time, except with small files.
**All the nights still miss their targets against other tools**, though those with databases come close.

## Method

[The lab](../docs/dev/lab.md) runs four sites of six nodes, the hosts, and links of 200 to 1,000 Mbit/s and 80 to 250 ms on one machine. Its [spindles](../docs/dev/lab.md#spinning-disks) are
models of cold spinning disks. No physical disk was measured. The workloads have changed since, so use the lab of 0.2. Options in the tables are added to this command:

```sh
sudo env "PATH=$PATH" ./meshvault-lab night --seed 43 --host-work /dev/shm --verify one --workload mixed-gzip
```

| Mark | How the figure was taken |
|---|---|
| None | By that command, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Seed 43 was not used for tuning, and no run is left out. Each host was restored at another site, and equalled its source. The build differs from 0.2 only in a fix to repair |
| † | During development, with other seeds, and often on a busy or smaller machine. It is one run unless several are shown, and was not repeated with the final code |
| ‡ | When the target was set or 0.1 was made, so not side by side with 0.2 |

A dash means not measured.

## The night

These are seconds until the last snapshot is listed at all four sites, on a fast disk, and how many times as fast that is as the faster peer. The two builds ran alternately, and each figure is the median
of three runs, with their range. The peers are restic 0.18.1 and borg 1.2.4, [mirrored by rsync](../docs/dev/lab.md#the-peers). Each ran once, on the same kind of machine but not in turn with the builds. Kopia was not run.

| Night | restic; borg | Target | 0.1 | 0.2 | |
|---|---|---|---|---|---|
| `mixed-gzip` | 26.7; 25.0 | 7x | 5.83 (5.54–6.61): 4.3x | 4.74 (4.69–4.89): 5.3x | **Missed** |
| `databases-gzip` | 14.3; 13.9 | 8x | 2.55 (2.43–2.83): 5.4x | 1.86 (1.76–2.03): 7.5x | **Missed** |
| `databases` | 22.5, with seed 41; – | 8x | 4.26 (4.01–4.65): 5.3x | 2.85 (2.71–3.07): 7.9x | **Just missed** |
| `small-files` | 10.1; 14.1 | 8x | 1.71 (1.69–1.99): 5.9x | 1.60 (1.41–1.65): 6.3x | **Missed** |
| `incompressible` | 27.2; 28.5 | 2.45x | 12.23 (11.93–12.53): 2.22x | 12.10 (11.34–12.11): 2.25x | **Missed** |

The gain on small files is small, and that on incompressible data is within the spread. Seven times the peer would be 3.6 s for the mixed night, which is less than its links need for its bytes.
[Opening its gzip files at that rate](coders.md) made it no shorter. An incompressible night loses up to 0.7 s to [a relay that has never been used](full-links.md#a-cold-relay).

With so few hosts, the 99th percentile is the last snapshot. These are the same runs in more detail:

| 0.1 / 0.2 | `mixed-gzip` | `databases-gzip` | `databases` | `small-files` | `incompressible` |
|---|---|---|---|---|---|
| The links' bound for the bytes of 0.2, s | 3.96 | 0.74 | 0.67 | 0.25 | 10.40 |
| The last commit, s | 4.6 / 2.6 | 1.7 / 0.8 | 3.3 / 2.4 | 1.2 / 0.9 | 2.1 / 1.8 |
| Listed everywhere, p50, s | 4.5 / 2.8 | 2.0 / 1.7 | 3.5 / 2.3 | 1.0 / 1.1 | 4.4 / 4.2 |
| First off-site copy, p99, s | 4.8 / 2.7 | 1.9 / 1.0 | 3.6 / 2.6 | 1.5 / 1.0 | 9.2 / 8.7 |
| WAN, MB | 1,274 / 1,313 | 228 / 233 | 215 / 227 | 77 / 82 | 3,126 / 3,134 |
| The peers' WAN, the lower, MB | 2,391 | 1,020 | 2,414 | 151 | 3,141 |
| Nodes' CPU, s | 119 / 60 | 42 / 24 | 82 / 53 | 23 / 19 | 145 / 48 |
| Hosts' CPU, s | 22 / 12 | 10 / 4 | 24 / 10 | 8 / 8 | 4 / 4 |
| Largest node in any run, MB | 898 / 716 | 446 / 532 | 687 / 639 | 517 / 619 | 455 / 563 |

Where links are this fast, 0.2 sends up to 7% more bytes to save time.

## Release 0.4, on a store with history

These ran in turn with release 0.3, three times each, on an idle machine of 32 cores. The figures are medians and ranges, of each run's mean night.
The hosts' files were on tmpfs, where both builds read every file every night. Sampled restores equalled their sources.

| | 0.3 | 0.4 |
|---|---|---|
| Mixed fleet: seconds until listed everywhere | 4.12 (3.97–4.20) | 2.32 (2.25–2.37) |
| The last commit | 3.97 (3.82–4.05) | 1.46 (1.45–1.47) |
| Nodes' CPU seconds | 57 (56–59) | 35 (35–35) |
| Large hosts that change little, on cold spindles: seconds until listed everywhere | 2.33 (2.23–2.35) | 0.94 (0.92–0.94) |
| Nodes' CPU seconds | 18.9 (18.3–19.7) | 6.1 (6.1–6.2) |
| MB read from spindles | 2,320 (2,252–2,531) | 88 (67–107) |
| An unchanged host: WAN bytes for each other site | 1,518 (1,505–1,608) | 1,711 (1,701–1,736) |

```sh
night() { sudo ./meshvault-lab night --work /dev/shm --verify sample --idle 0s --seed 77 "$@"; }
night --workload mixed --scale 0.3 --earlier 3 --nights 2 --keep-last 3
night --workload estate --scale 0.25 --earlier 9 --nights 4 --keep-last 5 --spindles shards --spindle-size 65536 --flash-size 24
night --workload unchanged --scale 0.25
```

## On spinning disks

With `--spindles shards --work /dev/shm`, so with memory as flash, the mixed night takes 4.65 s (4.53–4.74). Release 0.1 took 16.5 s (14.8–17.2), in turn with it.

| | Target | 0.1 | 0.2 | | Method |
|---|---|---|---|---|---|
| Work of the busiest spindle, over the links' bound | 1x | 3.4 to 3.7x | 0.41 to 0.43x | Met | Those runs. With `--cold-flash` it was 0.53x, in a night of 4.8 s |
| A night on separate machines, over the same on fast disks | 1.2x | 5x ‡ | 1.01x † | Met | [Halvard at a thousandth](earlier-scale.md#halvard-at-a-thousandth), whose capped disks are milder than the lab's |
| The same with everything on the spindle | 2x | – | 1.2x † | Met, by an earlier build | [28 small machines](spindles.md#on-separate-machines) |
| A cold restore, as a share of the site's sequential rate | 40% | 6 to 9% ‡ | Logs 41% and 42%, a database 47% and 35%, media 37% and 36%, sources 25% and 26% | **Mostly missed** | `--cold-flash --time-restores 4`: the largest host of each kind, at its origin and at another site, over six disks' 1,200 MB/s |
| The same after 30 nights | 25% | – | Media 34% and 35%, a database 20% and 25%, hosts of 30 to 40 MB 5 to 8% † | **Partly missed** | [On eight cores](cold-reads.md). The origin now stores patches too, which [shortens the night and slows its restores](ingest.md#edited-chunks-are-not-compressed) |
| Bytes written for each byte kept | 1.1 | About 2 ‡ | 1.00 | Met | `--settle 8s` |
| Rebuilding a lost node | 2x the rate | 18.6 s | 9.8 s: 1.9x | **Just missed** | `--during rebuild`, one run each |

## Cost

| | Target | 0.1 | 0.2 | | Method |
|---|---|---|---|---|---|
| A site's CPU for a gigabyte of noise | A quarter | 36 s | 12 s: 33% | **Missed** | The incompressible night. [About 40% of it does not depend on the bytes](wire.md#what-is-left) |
| Nodes' CPU for the mixed night | Half | | 50% | Barely met | The nights above. CPU that is spent to save bytes was not counted apart |
| The same for `databases-gzip`; `databases` | Half | | 58%; 64% | **Missed** | The same |
| An idle node | 2% of a core | 10% † | 1.6% | Met | The mean of the 12 nodes of `meshvault up`, over 10 s |
| A night in a store ten times as large, with an index larger than memory | 1.1x | 1.46x † | 1.10x and 1.15x † | **Just missed** | Nodes' CPU, [with tiny chunks](earlier-scale.md#growth-with-the-store) |
| A host's memory | 256 MB | 217 MB ‡ | 214 MB † | Met | The largest seen. Ten million files and a 100 GB stream were run only with 0.1 |
| A node's memory | 2 GB plus its cache | 1.1 GB | 1.0 GB | Met | The largest in any unmarked run. With Halvard at a thousandth it was 1.9 GB |

## Bytes

On links a tenth as fast, the targets are 80% of the WAN bytes of 0.1 and a night 1.2 times as fast for the mixed fleet, and 40% and twice as fast for databases.
Today's rule for saving bytes has not been run beside 0.1. [Beside the rule before it](spare-processors.md#on-a-quiet-machine), a second night on slow links takes as long, with 5% more bytes for the mixed fleet and two thirds more for databases.
So **the databases probably miss their target for bytes**.

| | Target | 0.1 | 0.2 | | Method |
|---|---|---|---|---|---|
| A dump with 3% of its rows changed, by `gzip`, `zip` or `pg_dump -Fc` | 1.5x the plain dump's | 20x ‡ | 1.29 to 1.33x † | Met | `TestACompressedDumpCostsWhatThePlainOneDoes`, on loopback |
| A changed file from a host across the WAN | 4x the usual | 30.8 MB † | 1.47 MB † | **Unclear** | [A SQLite file of 55 MB](bases.md#a-host-across-the-wan), on the host's link. That is 1.3 times the 1.1 MB that such a change took between sites when the target was set, and 4.2 times the 0.35 MB of segments that it takes now. Such a host sends gzip files whole |
| The same under a new host name | 4x | 77x ‡ | 1.1 to 1.2x † | Met | The same change on loopback, also under a new path, unless every chunk has changed |

## Long nights and bad links

All of these are †, and most ran on eight cores. The journal has the runs of [long nights](full-links.md#long-nights-and-backlogs), [changing links](changing-links.md) and [distant hosts](distant-hosts.md).

| | Target | 0.1 | 0.2 | | Method |
|---|---|---|---|---|---|
| A night of ten minutes, over the bound for its bytes | 1.05x | 1.08x | 1.052x, 1.054x | **Just missed** | `--workload mixed --rate 0.006 --earlier-rate 0.5 --spread 4m`. The lab now polls more often, which is up to 0.01 of the gain |
| The time for a chunk, in a snapshot of ten million over one of a million | 1.2x | Two million did not end | 1.0x | Met, by an earlier build | `test/scale -missed` of c806e23a |
| A site returns with 12 nights: the newest snapshots, over their bound | 1.2x | – | 1.15 to 1.22x | **Met in two runs of three** | `--workload mixed --backlog 12 --scale 0.125 --rate 0.125`, and `--skip 12` for the bound |
| The same: the backlog drains | 1.15x | – | 1.14x, 1.15x, 1.25x | **Met in two runs of three** | The same runs |
| The same: local commits | 1.2x | – | 1.10x | Met | One pair |
| Hosts write twice what the links carry: the oldest copy; a tiny host's | Three rounds; seconds | 7 rounds; 189 s, and growing | 2.7 rounds; 6 s | Met | `test/overload` |
| The bytes of a site that is behind | 1.08x | 1.2 to 1.3x ‡ | 1.10x | **Missed** | 12 nights of `databases` at `--scale 0.1`: 154 MB for 140. With links a tenth as fast it is 0.92x |
| 1,000 missed small snapshots | 20 s | – | 8.3 s | Met, by an earlier build | `test/scale -missed` of c806e23a |
| The night after round trips or rates change tenfold or more | 1.5x | Up to 7.7x | 1.0 to 1.21x | Met | `--earlier-rate` and `--earlier-delay` |
| A very slow link, over a dead one | 1.2x | – | 0.74x | Met | `--slow-link 0-3=0.025` |
| The share of eight CUBIC flows beside a backlog | Half | – | 55%, 68% | Met at 80 ms | `--cubic 8` |
| A host on a slow line: bytes; time | 1.25x; 1.4x | 1.08 to 1.75x; 1.16 to 1.50x | 1.09x; up to 1.33x | Met at 5 Mbit/s, by an earlier build | `meshvault-lab remote`. One host at 200 Mbit/s and 250 ms takes **1.55x** the time, and twelve that share 4 Mbit/s send **1.29x** their bytes |
| 24 hosts across the WAN: the slowest local backup | None fails or notices | 47.9 s | 1.3 s, and 0.15 s at the median | Met, by an earlier build | `meshvault-lab remote --hosts 24` |

## What must stay true

The first four rows are the mixed night on spindles, which takes 4.65 s with no fault. Each figure is one run unless there is a range.

| | Target | 0.1 | 0.2 | | Method |
|---|---|---|---|---|---|
| The leader is killed; paused | No failure, and 5 s later | – | 4.6 s; 5.5 s | Met | `--kill leader`, and with `--pause` |
| A node's disk crawls | The same | – | 4.9 s | Met | `--kill node --crawl 100` |
| Collection runs | 1.2x | – | 0.98x (0.97–1.15) | Met | `--during gc`, three runs |
| A scrub runs; a rebuild runs | 1.2x | – | 1.09x; 1.04x | Met | `--during` |
| 1% loss, as a share of the lossless rate | 80% | 96% ‡ | 13.2 s: 92% | Met | `--workload incompressible --loss 1` |
| Catalogs agree after a heal | 10 s | 1.2 s ‡ | 1.3 s | Met | `--workload unchanged --scale 0.1 --backlog 1 --cut-for 10s` |
| An unchanged host, for each site | 2 KB | 1,199 bytes ‡ | 991 bytes | Met | `--workload unchanged --scale 0.25` |
| 1,200 small hosts, 200 at a time | 10 s | 5.3 s ‡ | 5.3 s | Met | `--workload small-hosts` |

## One host and its site

`DATA=/dev/shm test/host-speed` backs up through a six-node site on loopback, with fsync and a warm cache. Since 0.3 a backup reads every file on tmpfs, so give it a `DATA` on a disk to time an unchanged backup. Meshvault's seconds are medians of three runs.
The peer is one run of restic 0.14, which writes one copy to a local folder. Borg 1.2 was slower on the large file, and was not timed on the tree. Newer versions of restic are faster, and kopia was not measured.

| | Target | restic | 0.2 | |
|---|---|---|---|---|
| `tree /usr/share /usr/local/go`: first backup | 2x | 13.06 | 1.89: 6.9x | Met |
| Unchanged | 4x | 3.95 | 0.17: 23x | Met |
| Restore | 2x | 9.85 | 1.35: 7.3x | Met |
| `file 1`, of 1 GB: first backup | No slower | 3.25 | 1.65: 2.0x | Met |
| Restore | No slower | 2.96 | 0.86: 3.4x | Met |

A large file's first backup is a little slower than with 0.1: 1.20 s against 1.11, side by side on another machine †. An earlier build was also slower at a whole fleet's first backup on separate machines, with 16 to 23 s against 15 to 16, and that was not measured again.

[Scale](../docs/scale.md) says which of the target sizes have been run.
