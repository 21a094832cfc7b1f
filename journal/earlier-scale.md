# Earlier runs at scale

These figures are from builds before today's. [Scale](../docs/scale.md) has the current ones. All runs were on virtual machines. `test/scale` has since lost `--quiet`, which gave nights a third of the change.

## The first run at Halvard's counts

One site ran once on 40 machines of 8 cores and 32 GiB, with [chunks of 8 bytes](../docs/dev/scale.md). The shards were in memory, and the index and the site's state on disk. The machines were shared, and the slowest set the pace.

```sh
scale init --kit kit --machines 40 --addresses 'm%d.example:7401' --cache 2GiB \
    --hosts 12000 --own 115000 --shared 20000 --change 4166 --quiet 13-17 --still 29-56
scale play --kit kit --work /srv/life --machine $I --day 0 --at-once 12    # on machine $I
```

One machine was lost in night 28. The whole site was killed five times, each time to start a build with [fixes that the run had called for](full-counts.md). Then 21,186 snapshots of the first two nights were expired by hand, and `gc` was run beside the backups and the rebuild.

| | Target | Measured |
|---|---|---|
| Chunks; packs; hosts | 2.7 billion; 12 million; 12,000 | 2.70 billion; 12.3 million; 12,000 |
| Snapshots | 660,000 | 662,000, of which half had no change |
| Nodes' CPU for a new chunk, in nights of 52 million at 2.0 and 2.6 billion | 1.1x | 226 and 241 µs |
| A commit in those nights, p50 | 1.2x an empty store's | 0.5 to 2.6 s, with 480 backups at once. No empty store had that load |
| `status`; `report`; `usage`; the overview, at 250,000 snapshots | 1 s | 0.2; 0.9; **1.2; 1.1** |
| The first three at 660,000, beside the sweep | 1 s | 0.13; **2.8 to 3.3; 6.1 to 7.4** |
| The slowest of 40 scrapes at once | 1 s | **1.2 to 1.5 s, and up to 105** |
| From restarting the killed site until every node's shards count | 2 minutes to a commit | 52 s |
| A full mark of 329,000 snapshots | 2 hours on twelve nodes | 7 minutes, for a ninth of Halvard's references |
| Weighing; the whole collection up to its sweep | | 12 and 25 minutes. It queued 53 GB of the miniature's garbage |
| The sweep | | **It waited for an open backup,** with one node paused. Once that had ended, a new leader freed 52 million chunks in seven minutes, and the run ended before the sweep did |
| A node's memory, less its cache | 2 GB | **2.2** before the last fixes, and 1.8 at the leader after |

Twelve sampled restores, the last in night 20, equalled their sources. During the sweep, the oldest snapshots of 24 hosts restored with every hash right. After each kill, every host found its last snapshot of the night before.

## Halvard at a thousandth

Four sites of twelve nodes ran on 48 machines of 2 cores and 8 GiB, with [the standard mesh's](../docs/dev/lab.md#links) rates, round trips and loss, but packets of up to 60,000 bytes.
Each node had one `--disk`, and 1.2 GB of memory as its flash. A *slow* disk was capped at 200 MiB/s and at 100 reads and 100 writes a second, and the page cache was dropped every 4 s.

Nine more machines played the 120 hosts with [`meshvault-lab fleet`](../docs/dev/lab.md#a-fleet-on-separate-machines):

```sh
meshvault-lab fleet --profile admin.profile --site santos --part 0 --parts 2 make --workload halvard --scale 100
```

The hosts hold 122 GB, which is two thirds of the thousandth. Each night adds 3 GB of incompressible files, and changes source trees, logs, and databases with their dumps, of which three in ten are gzipped.
The links need 29.4 s for that. None of 1,080 backups failed.

| | Fast disks | Slow disks | Slow, with `gc` at every site |
|---|---|---|---|
| Until the night is listed everywhere, s | 31.2, 31.6, 31.4 | 32.4, 31.7, 31.7 | 32.1 |
| Until the last backup returns, s | 9.5 to 10.9 | 11.1 to 12.2 | 14.0 |
| A site's processor time, s | 86 to 127 | 94 to 140 | 142 to 170 |
| Operations of a site's busiest disk | 186 to 342 | 409 to 508 | 770 to 1,001 |

Three sites each freed 13 GB in that collection. The fourth deferred its garbage, because backups were running. The largest node took 1.4 GB of memory in the nights, and 1.9 GB at most in the whole run.

From slow disks, two sites then restored all 120 hosts, equal to their sources, at 550 and 480 MB/s. One large host alone came back at 230 to 270 MB/s on a machine of four cores, and at half that on one of two.

## Growth with the nodes

One site of such nodes, with slow disks, took 2 GB of incompressible files for each node. Seven machines of four cores played 96 hosts, 28 at a time, with `--workload bulk`.
Rates are MB/s from one run each, with the share of linear growth from six nodes.

| Nodes | 6 | 12 | 24 |
|---|---|---|---|
| Backup | 299 | 633 (106%) | 954 (80%) |
| Restore | 278 | 512 (92%) | 1,059 (95%) |

With so many restores at once, the disks read 1.7 to 1.8 times the bytes that were restored. [Rebuilding](../docs/hardware.md#what-failures-cost) [can't grow linearly](rebuild.md#what-linear-can-mean), because a lost byte costs reading four with six nodes and eight from eleven.

## Growth with the store

[`test/scale`](../docs/dev/scale.md) plays a store's life on real nodes, with chunks of 8 bytes and as many packs as real chunks would fill. Each run below was made once, with six nodes on eight cores of a busy machine and their data in memory.

```sh
scale init --kit KIT --hosts 200 --own 115000 --shared 20000 --change 4166 --quiet 13-54
scale play --kit KIT --until 62 --day 1s --kill-site 61
```

| With 55 snapshots of each host | 40 hosts, with `--shared 50000` | 200 hosts |
|---|---|---|
| Chunks, and packs | 9 million in 42,000 | 45 million in 207,000 |
| A node's index, whose cache is 256 MiB | 0.27 GB | 1.1 GB |
| Nodes' CPU for a new chunk, with no collection running | 58 µs | 92 µs |
| A commit, p50 and p99 | 0.27 and 0.50 s | 0.39 and 1.3 s |
| The largest node's memory, which is in the first backups | 0.95 GB | 1.8 GB |
| From restarting a killed site until every machine has made a commit | | 6 s |

[Those runs](store-life.md) had an earlier collection, which did not keep up. Today's has been played with the default of 3.6 million chunks, for 60 nights of expiry with `--day 12s`.
The site stored at most 1.10 times its live chunks. In the last 20 nights it copied half as much as came in, which would take Halvard's spindles 1.1 hours a night. [The journal](steady-collection.md) has the details.

[The journal](figures.md#results) has the times of `status`, `report`, `usage` and `/metrics` at up to 660,000 snapshots.

The index does its merging after a night has ended, and [that work does grow with the store](work-follows-change.md#a-night-in-a-larger-store). A site that is never quiet for 30 s must in the end do it during its nights.
With an index larger than memory and no history, the `test/scale` of c806e23a took 1.10 and 1.15 times the CPU for a night at 30 million chunks as at 3 million.

## Measured with the first release, and not repeated

At a thousandth, a night took about as long with three nodes killed, and 48 s with one site cut off for its first 28 s. A site that returned from 14 nights away drained 40 GB in 1.12 and 1.19 times the links' bound.

These are runs of that release's `test/scale`, on four to twelve cores of a busy machine:

| Case | Options | Result |
|---|---|---|
| A night of 12,000 snapshots and 50 million chunks, to a second site 200 ms away | `-trip 200ms -hosts 12000 -history 0 -chunks 50000000 -nights 1` | Listed there after 11.7 min, bound by four cores. The largest node took 1.88 GB |
| A catalog of a million snapshots, at one site | `-sites 1 -hosts 12000 -history 84 -at-once 256 -nights 0` | 950 backups a second. Listing one host took 24 ms, and a restart 1.9 s |
| Eight sites, all taking backups | `-sites 8 -origins 8 -trip 200ms -hosts 1200 -history 0 -chunks 240000 -nights 1` | Listed everywhere 1.3 s after the last commit |
| A site of 100 nodes | `-sites 1 -nodes 100 -hosts 120 -history 0 -chunks 300000 -nights 1` | 69 s of CPU, where six nodes took 5. Healthy 14 s after all were killed, on twelve cores. On five, one run had not settled after 100 s |
