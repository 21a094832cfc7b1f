# The figures of release 0.4

This was the page on performance until nights that the links end were timed.

All tables but the one with history were measured at commit d84055d7 or just before. Restores have [their own figures](../docs/restore.md#speed).

## Method

[The lab](../docs/dev/lab.md) runs four sites of six nodes, the hosts, and links of 200 to 1,000 Mbit/s and 80 to 250 ms on one machine. Its [spindles](../docs/dev/lab.md#spinning-disks) are
models of cold spinning disks. No physical disk was measured. Without them the stores are in memory, and the hosts' files are always on a disk.

```sh
sudo env "PATH=$PATH" SEED=907 test/side-by-side "mixed estate images databases small-files noise" ./meshvault restic borg
```

Each run times the night after a first backup, and then restores every host at another site and compares it with its source. The script has each fleet's size.
The virtual machine had 32 otherwise idle AMD EPYC cores. The seeds were not used for tuning. A figure marked † is one run on four cores of a busy machine, with three nodes a site.

## The night

These are seconds until the last snapshot is listed at all four sites. Figures with ranges are medians of three runs; others are single runs. All ran in turn.
The peers are restic 0.18.1 and borg 1.2.4, [mirrored by rsync](../docs/dev/lab.md#the-peers). The baseline is commit d2aaafd.
Load on the machine's host slowed the worst runs of 0.3, of `machines` and on spindles, and perhaps the baseline.

| Fleet | restic | borg | Baseline | 0.3 | 0.4 | Times the faster peer | Target |
|---|---|---|---|---|---|---|---|
| `mixed`: half is new each night | 12.6 | 12.2 | 5.36 | 2.92 (2.46–4.10) | 2.13 (1.96–2.32) | **5.7** | 8 |
| `estate`: about 0.3% is new | 6.3 | 5.3 | 0.82 | 0.66 (0.58–1.00) | 0.64 (0.60–0.73) | **8.3** | 15 |
| `images`: raw disks, read whole | 11.7 | 6.5 | 1.82 | 1.12 | 0.82 (0.66–1.44) | 7.9 | |
| `machines`: the same, from changed blocks | | | | | 1.07 (0.58–1.21) | **6.0** | 18 |
| `databases` | 16.9 | 14.6 | 5.25 | 2.08 | 1.87 (1.83–1.98) | **7.8** | 10 |
| `small-files` | 7.9 | 9.4 | 1.96 | 4.50 | 1.52 (1.16–1.62) | **5.2** | 8 |
| `noise` | 17.2 | 15.3 | 11.36 | 7.02 | 6.19 (6.18–6.25) | 2.5 | 2.4 |

The fleets are small, so the shortest nights are mostly round trips. These are 0.4's medians:

| | `mixed` | `estate` | `images` | `databases` | `small-files` | `noise` |
|---|---|---|---|---|---|---|
| The links' bound for the bytes sent, s | 1.31 | 0.04 | 0.11 | 0.33 | 0.16 | 5.20 |
| The last commit, s | 1.22 | 0.21 | 0.40 | 1.71 | 1.02 | 0.83 |
| Listed everywhere, p50, s | 1.28 | 0.36 | 0.55 | 1.67 | 1.05 | 3.02 |
| First off-site copy, p99, s | 1.33 | 0.35 | 0.46 | 1.75 | 1.10 | 5.10 |
| WAN, MB | 429 | 11 | 37 | 111 | 50 | 1,578 |
| The peers' WAN, the lower, MB | 847 | 38 | 195 | 1,208 | 85 | 1,572 |
| Nodes' CPU, s | 30 | 5.4 | 6.9 | 30 | 12 | 29 |
| Hosts' CPU, s | 6.0 | 2.8 | 1.6 | 5.7 | 7.9 | 2.0 |

With so few hosts, the 99th percentile is the last snapshot. No node took more than 540 MB.

On spindles with flash, `mixed-spindles` takes 2.61 s (2.43–3.89), which is **1.23 times** the night without them. The target is 1.2.

## A store with history

These are medians and ranges of six nights: three alternating runs with `--nights 2 --seed 4417 --verify sample`. Here 0.4 is commit b7f8d109.
`estate-spindles` adds `--earlier 7 --keep-last 5`, and `mixed` adds `--earlier 3 --keep-last 3`.

| | Night, s | WAN, MB | Nodes' CPU, s |
|---|---|---|---|
| `estate-spindles`, 0.3 | 2.18 (1.93–2.45) | 16.0 (15.1–17.8) | 22 (21–24) |
| `estate-spindles`, 0.4 | 0.73 (0.61–0.79) | 15.8 (15.0–18.2) | 6.2 (5.6–6.4) |
| `mixed`, 0.3 | 2.94 (2.52–3.44) | 415 (403–428) | 49 (45–55) |
| `mixed`, 0.4 | 2.31 (2.15–2.95) | 416 (408–426) | 35 (34–37) |

The fixes of 0.5, at commit d1db3915, took the night of `estate-spindles` from 0.75 s (0.75–0.76) to 0.94 s (0.90–0.96). Those are the means of each run's two nights, in three alternating runs with `--verify one`. [The journal](core-recording.md#the-last-checks-of-05) has earlier timings.

The estate's busiest spindle worked **0.41 s** (1.84 in 0.3), over the links' bound of 0.06.
That of `mixed-spindles` also missed in [one earlier run](last-snapshot.md): **1.47 s** against 1.31.

## One host

`SITES=4 test/host-nights` ran once, and the million files were restored and compared.

| | Target | Measured |
|---|---|---|
| A million files, 1% changed | 12x restic | **9.3x**: 3.0 and 3.2 s, against 28.4 and 28.7 |
| Those files unchanged, while 20 more arrive each second, over the same without | 1.05x | 0.98x: 0.52 s against 0.53 |
| The same for 400,000 files in the one folder that gets the new ones | 1.05x | **3.3x**: 2.42 s against 0.73 |

A first backup of 1 GB, half of it noise, cost a site of six nodes **4.9 s** of CPU in one run on a busy machine. The target is 3.

## Slow links

| | Target | Measured | Options of `meshvault-lab night` |
|---|---|---|---|
| A night of over ten minutes, over the links' bound for its bytes | 1.05x | **1.13x** †: 693 s | `--workload mixed --scale 0.3 --rate 0.002 --earlier-rate 0.25 --spread 1m` |
| The mixed fleet's WAN bytes, over those of `zstd --patch-from` | | 1.11x, then 1.05x † | `--workload mixed --scale 0.1 --rate 0.02 --earlier-rate 0.25 --nights 2` |
| The same for databases | | 1.28x, then 1.21x † | The same with `--workload databases --scale 0.2` |
| The first night after the links slow twelvefold, over the next | 1.5x | Mixed 1.32x, databases **1.51x** † | Those runs |

WAN bytes include packet headers. The figure for `zstd` does not.

## What must stay true

The first row is `--workload mixed --scale 0.08 --rate 0.1 --earlier-rate 0.1`, which takes 5.1 s with no fault.

| | Target | Measured | Options |
|---|---|---|---|
| The leader is killed at the peak; paused | No failure, and 5 s later | 1.2 s later; 2.6 s † | `--kill leader`, and with `--pause` |
| An unchanged host's WAN bytes, for each site | 2 KB | 1,700 to 1,900 † (a later build) | `--workload unchanged --scale 0.1` |

Sixty nights in a row, backlogs, lossy links, 1,200 small hosts and nights beside collection or a scrub were timed only with earlier builds.
