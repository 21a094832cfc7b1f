# Figures that follow the catalog

## The problem

At 300,000 snapshots `report` took 10 to 29 s, half of the scrapes failed, and `status` took over 20 s at a joining site. Each read the catalog when asked:

- `status` loaded every pending snapshot, and the trash three times. A cache hid that for up to five minutes.
- The report loaded each dataset's last ten days, at two scattered reads for a snapshot, and every credential and test record.
- `usage` read every cost, and the leader looked up every backup of the night with its book locked.

A second leaves 80 µs for each of 12,000 hosts. A scan took 53 µs for each snapshot, so an answer can afford no read for a host that has not changed.

## Tallies by shape, for `status`

Who has a snapshot, and who holds it back, changes for all snapshots with one retirement or acknowledgement. Counters of the answers would need a scan inside Raft each time.
So the catalog counts pending and trashed snapshots by their *shape*: which sites have said what of them, and in which logs. A reader runs the ordinary rules on one example of each shape.

With 660,000 pending snapshots and 84,000 in the trash, one scan took 39.7 s and the tallies 0.29 ms (`BenchmarkCatalog -snapshots 744000`).
An older store gets its tallies in Raft commands of 1,000 snapshots, which took 10.6 s without the leader's rests. Nothing is counted before the first, so old log entries replay alike on all nodes.

A shape can't answer while a rolled-back site has acknowledged part of a log that it names. Readers then scan, as they do until the tallies are made.
That was so in 419 of the 12,000 comparisons with a scan that the catalog's simulation makes, beside 271 rollbacks. The few snapshots that old machines offer are counted singly.

## Tables in memory, for the report and `usage`

| Option | Result |
|---|---|
| A longer cache, or a loop that scans | Not built. A script would miss its own backup, and an idle node would work. |
| A stored digest of each dataset | Not built. It puts the report's rules, which depend on the date, into the replicated state, and their reads into every commit. |
| Each node notes which datasets an entry wrote, and digests only those again | `/metrics` took 0.17 to 1.35 s at 180,000 to 300,000 snapshots. But digests took 29% of the nodes' CPU, and a night's total went from 95 to about 185 s. |
| The same, keeping an outline of each recent snapshot | Chosen. Digests take 5.5%, and a night 119 to 159 s, at up to four times the catalog of the 95 s. |

My wrong guess was that a dataset's last ten days are eleven snapshots. `test/scale` plays all nights in one day, so they were the whole history. An hourly host would have cost as much.
All the following together is about 13% of the nodes' CPU in a night of nearly empty backups, or 0.4 ms for each backup on each node. It waits for 250 changes, and a request reads the rest.

A digest stores the sites' claims and not their meaning, so an acknowledgement voids none. It also stores the span of time in which it holds.
The old and the new code gave identical reports and usage in 2,400 random states. The property test failed when I removed verdicts from the feed, the check of outlines, or either check of time.

The leader's book keeps the set of hosts whose attempts no snapshot accounts for. Sorting 250 hosts under one lock went with a commit p99 of 0.5 to 1.2 s, in runs at a low priority.
One host at a time gave 0.3 s, but `/metrics` then took up to 2.25 s, probably since the sorting fell behind. It now takes 16, which has had no fair measurement.

### Saved backups leave the book

Each upload wrote all of its host's backups of the day to the log, and looked each up in the catalog. Leaving the saved ones out of the log alone kept the lookups. It also lost a figure: the next leader could not tell of such a backup once it was freed, so a site that was rebuilt after a checkpoint counted 1 kB in place of 1 MiB.
They now leave the book too, and any site that has a freed snapshot's cost tells it from the catalog. A row for each attempt was not built, since it would have needed its own pruning.
After 40 backups a host's entry in the log is at most twice the 199 bytes of one, where it was 7,017. An attempt that other sites were told of, or that took over bytes, still stays for a night. The processor time was not measured again.

## Results

`scale init --machines 3 --hosts 12000 --own 1 --shared 1 --change 1`, played with `--at-once 32`. Each figure is one request, made as the night's last backup ended.
The nodes shared eight cores with other work, on a machine whose load was 130 to 560.

| Seconds | Snapshots | `status` | `report` | `usage` | `/metrics` | Overview |
|---|---|---|---|---|---|---|
| Before | 132,000 | 0.02 | 6.45 | 1.69 | 9.32 | 1.01 |
| After, 250 hosts under a lock | 372,000 | 0.03 | 0.31 | 0.13 | 0.30 | 0.17 |
| | 492,000 | 0.15 | 0.71 | 0.40 | 0.31 | 0.22 |
| | 612,000 | 0.04 | 0.45 | 0.29 | 0.24 | 0.18 |
| After, one host under a lock | 660,000 | 0.05 | **1.42** | 0.13 | 0.33 | 0.15 |

`BenchmarkFleet -nights 55`, with nothing changing and before the outlines, took 0.23 s for `report --all`, 0.03 s for `usage` and 0.13 s for the overview.

## What no snapshot accounts for

[On forty machines](full-counts.md#collection) `report` still took 3 s and `usage` 7. For each request the leader looked up every freed snapshot of the last day, and then every running backup with its book locked.
The first is the miniature's doing, whose nights lie in one day. The second would come in any night.

The leader now keeps each host's sum in a table like the others. Under the lock it only copies the attempts that have changed, and requests that come together share one update. That replaces the sorting of 16 hosts at a time. No answer is older than its request.

`BenchmarkFleet -nights 57` frees 24,000 snapshots as fast as it can, which leaves 660,000, and then opens a backup of every host. Of its 40 scrapes, 39 are only the calls that other nodes would make to the leader.
Each cell is the median and the slowest of one run, in seconds, on six busy cores.

| Nights | While | Code | `report` | `usage` | 40 scrapes |
|---|---|---|---|---|---|
| A day apart | Expiring | Before | 0.40, 0.55 | 0.18, 0.25 | 0.43, 0.61 |
| | | After | 0.47, 0.67 | 0.21, 0.34 | 0.41, 0.73 |
| | Backing up | Before | 12, 17 | 12, 17 | 13, 17 |
| | | After | 0.23, 0.28 | 0.10, 0.15 | 0.17, 0.27 |
| `-apart 5m` | Expiring | Before | 3.7, 6.8 | 1.8, 3.9 | 3.9, 5.2 |
| | | After | 0.61, **1.2** | 0.29, 0.52 | 0.62, **1.03** |
| | At rest after that | Before | 3.3, 4.1 | 3.2, 4.3 | 3.7, 4.3 |
| | | After | 0.20, 0.89 | 0.10, 0.56 | 0.20, 0.71 |
| | Backing up | Before | 7.7, 18 | 7.0, 16 | 18, 20 |
| | | After | 0.23, 0.49 | 0.19, 0.31 | 0.23, 0.43 |

I did not time the table and the sharing apart. The commit "Read the report's changes while the leader adds up the running backups" tried for the two misses. Its slowest report took 1.7 s, and 0.53 with nights a day apart, so I took it out again.
A node that has just started still needs 4 to 6 s for its first report, or 21 to 26 s if the nights lie in one day.

## Misses

- A node that starts must read its tables. Just after a restart of the whole site at 660,000 snapshots, the first `usage` took 20 s, and the first `report` 21 s more.
- In the night that followed, at a load of 800, `report` took 1.5 to 4 s and `usage` 2 to 8 s. That night was also far slower than the others, and was the first with expiry. I did not separate the load from the work.
- The site had 59,000 packs. The figures on packs come from the pack table's totals, and were not timed at 12 million.
- `status` still reads each bucket and each damaged snapshot. `report` still waits for verdicts that are pending.

## The leader's other work

These gains are read from the code and from counts in tests, and were not timed.

| Work | Before | Now |
|---|---|---|
| Policies | Every dataset, after any record | The datasets that changed, and ten more in rotation. All of them after a new leader, policy or member |
| The floor's forecast | A plan of every dataset each hour | Each day |
| Looking for stranded snapshots, or lost trash | Every pending or trashed snapshot | Only if the tallies show one |
| Fair shares | Every host's costs | The table of costs |
| Telling of freed backups | Every host of the night, every 5 s while anything is freed | The open accounts |

The rotation takes about five hours for 12,000 datasets, so a snapshot that gives way only to time may stay that much longer.
Releases and the detector already go by indexes. Test restores still read a few rows of each dataset every ten minutes, and replication's `followAhead` all pending snapshots.
