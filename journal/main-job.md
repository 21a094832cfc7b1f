# The main job, its number, and the size to design for

## The job

The night: every host backs up to its site, and every snapshot becomes restorable at every site. The
number is the time from the moment all hosts start until the **last** snapshot is listed at the last site.

Other numbers were candidates.

| Number | Why not |
|---|---|
| Backup throughput at one site | Halvard's 3.3 TB a night is some tens of MB/s a site. Any tool manages that, and a backup that exists at one site does not survive the site. |
| Median time to be everywhere | A scheduler can improve it by starving one large snapshot, and that one is usually the database. |
| Bytes on the WAN | It is the main cause of the time, but a design can send few bytes and leave two links in three idle. |

The median, the 99th percentile, the time to the first off-site copy and the bytes are reported beside
the number, so that it cannot be bought with them unseen.

## The size

| | Halvard | The design must also hold |
|---|---|---|
| Sites, and nodes a site | 4, and 6 to 12 | 8, and up to 100 |
| Snapshots a night | 12,000 | 120,000 |
| New chunks a night | 50 million | 500 million |
| Chunks a site | 2.7 billion | 27 billion |

What follows from these:

- A site must receive three quarters of the night over links of 200 Mbit/s to 1 Gbit/s. At the farthest site
  that is 2.5 TB over 800 Mbit/s in all, or seven hours, and 28 hours over its direct link from a busy origin
  alone. So bytes come first, relaying second, and round trips third.
- 50 million questions at 200 ms are 116 days. The same names, streamed, are 1.6 GB, or a minute. So names
  may travel freely, and nothing may wait for an answer about one.
- 2.7 billion chunks rule out anything per night that touches the whole store: no summary of the index,
  no listing of packs.
- A million snapshots and millions of packs are small enough for one Raft group on disk. Chunk names are not.

## The baseline

The first commit that did the whole job is d2aaafd. It already had offers, deltas and relaying,
because they are the shape of replication and not additions to it. Its first nights, one run each on a quiet 32-core
machine (seed 1, stores in memory):

| Night | Last | Last local commit | WAN bytes | Nodes' CPU |
|---|---|---|---|---|
| Mixed | 15.2 s | 12.2 s | 1.34 GB | 361 s |
| Databases | 11.3 s | 10.9 s | 0.22 GB | 292 s |
| Small files | 3.2 s | 2.4 s | 0.083 GB | 51 s |
| Incompressible | 16.5 s | 1.4 s | 3.14 GB | 179 s |

I had expected the links to be the limit on all four, and had budgeted about 70 seconds of CPU for a night. They were
the limit on one. [night-cpu.md](night-cpu.md) and [transport.md](transport.md) are what followed.

## The peers, and where the first version stands

Seconds until the last snapshot is everywhere, on seed 7, which nothing was tuned to. The peers' figures are their best
run; Meshvault's are the median of three. [The earlier figures](earlier-figures.md) have the method and the spread.

| Night | restic | borg | rsync | Baseline | b0d9904 | The aim |
|---|---|---|---|---|---|---|
| Mixed | 23.2 | 22.9 | 21.8 | 10.4 | 6.5 | 4.6 |
| Databases | 28.6 | 37.1 | 11.3 | 10.9 | 8.2 | 4.8 |
| Small files | 11.8 | 15.3 | 24.3 | 2.8 | 3.2 | 3.0 |
| Incompressible | 26.8 | 29.0 | 59.3 | 16.5 | 13.9 | 12.0 |

Every aim is missed. The peers mirror compressed files without opening them. Meshvault verifies, rebuilds and codes every
chunk at every site, and on one machine all of that competes for the same 32 cores.
