# A cheaper record, and a return that disturbs nobody

## The problem

[The last round](catching-up.md) left five targets missed, and had measured them on a machine that was itself the limit.
A returning site lists nothing of tonight until it has read 108,000 missed snapshots, in 432,000 records, and the target is 30 s. A mass expiry should free 2,000 snapshots a second.

All figures here are from six cores of a virtual machine whose other 26 were busy. The same work varied by a fifth between runs, and **each figure is one run** unless it says otherwise.

| Limit (computed) | Needs | Was |
|---|---|---|
| The applier, with [a third of its time as rest](bulk-work.md), in a return | 185 µs a snapshot | About 250 |
| The same, for expiry, trash period, four releases and freeing | 333 µs | 730, with Raft's and Pebble's threads |
| Signatures, at 70 to 95 µs | 30 to 40 s of a core, once | 1.7 times, since three sites sent the records |
| The link | 100 MB, or 4 s at 200 Mbit/s | |

## Two benchmarks

```sh
go test ./internal/mesh/gossip -run - -bench 'Return$' -benchtime 1x
go test ./internal/mesh/gossip -run - -bench MassExpiry -benchtime 1x -hosts 4000
```

Both have four sites of one node, with real Raft, Pebble, gossip and signatures, and no chunks. The far site is 250 ms away. All four share the six cores, so the others' reading of the far site's nights slows it. `-far-nights 0` leaves those out.

| | Before | After |
|---|---|---|
| 36,000 missed snapshots, s | 18.3 | 11.1, before the last changes |
| 108,000, s | | 35.1 and 37.8, with 4.5 cores busy |
| 108,000 with `-far-nights 0`, s | | **27.3** |
| Meanwhile: a commit's p99 there; a record's between two other sites, ms | | 11; 27. With the far site's nights 19 to 23; 60 to 330 |
| Freed a second, of 28,800; of 48,000 | Not done in a minute, with its setup | 1,645; 1,458, with four nodes on nearly five cores |
| The longest commit meanwhile, ms | | 26; 47 |

So freeing misses its target here. No single entry was timed, but a commit waits for the one ahead of it.

**On 48 machines the return was far slower than this.** With twelve nodes a site and a night of chunks beside it, the far site knew 45,000 of 108,000 snapshots after 125 s, against 30,000 after 150 s before.
Its applier was 22% busy, and its machines 60 to 90%. One of twelve nodes was nearly always behind, and each part of 8 ms then rests for 100. Neither benchmark has a second node, so neither could show that.

## What was built

No row, record or entry has changed, so none of it needs a format.

| Change | Gain by itself |
|---|---|
| The commonest rows and records are read and written by hand. Anything unusual goes to the library, and a test compares the two on random and on damaged bytes | With the next, a missed snapshot fell from 351 to 252 µs of CPU, and an expired one from 728 to 483 (`BenchmarkBacklog` and `BenchmarkLife`, side by side) |
| The applier notes where each table begins, so an empty table or a queue's deleted rows cost no read. An entry keeps its iterators, and uses the filters of Pebble's last level | Not timed apart |
| Other cores read an entry's rows ahead of the rules | In a return, 1.5 s of 14 left the applier. In a mass expiry the applier fell from 395 to 310 µs, and the node's CPU hardly did |
| The log's latency counts as rest. A quick peer gets batches of up to 128 KB | With reading ahead, 36,000 missed snapshots took 11.5 s in place of 14.3 |
| A sender whose batch was redundant lets the others go first with its next | Each record came 1.16 times in place of 1.6, and 1.05 to 1.07 at full counts. The time hardly changed |
| Those cores also probe for children that came before their parent | That search fell from 13% of the applier to 7%. The gain on the clock was within the noise |
| Waiting goroutines read three counters, and not the whole row | Decoding that row had been 4% of all CPU in a mass expiry |
| A policy reads a dataset on four cores | Reading was nine tenths of a plan over 540,000 snapshots, which took 47 s. Not timed again |

**What went wrong.** The measured latency can be negative, when an earlier entry ends during the wait. I let the estimate grow by an eighth each time, so a negative one grew without end, and bulk work slept for hours.
The first run hung, and I blamed the head start and took it out. `TestBulkWorkKeepsItsPaceAfterALongEntry` shows the fault.

## The night of a return

1,000 hosts, twelve nodes, and a cut of twelve nights, at 480 times the real rate. The night lasts 67 s, and takes three of the six cores.

```sh
scale fill --kit base --hosts 1000 --keep 3 --changing 2
scale measure --speed 1440 --from base --kit cut --acts night,cut
scale measure --speed 480 --days 0 --from cut --kit run --acts return
```

| Seconds | Ordinary night | Return | With the fix below, two runs |
|---|---|---|---|
| Commit p99 at the far site | 0.138 | 0.20 | 0.165, 0.155 |
| Elsewhere | 0.099 | 0.12 | 0.159, 0.179 |
| A copy between healthy sites, p50 | 0.107 | 0.27 | 0.165, 0.165 |
| Its p99 | 0.276 | 1.4 | 1.1 |
| Its p99 after the first 20 s | | | 0.287 |

The median showed a wall that had nothing to do with the catalog. A snapshot that has arrived waits up to 2 s for others to share its last packs, for as long as the site's links are busy. The far site's backlog keeps one link busy for days.
It now waits only while the link that brought it is busy. In `TestABacklogOnOneLinkDoesNotDelayCopiesOnAnother` a copy took 4 s without that, against 0.14 with no backlog.
A site whose quickest link is idle may so write a small pack for each snapshot from there, and not one in 2 s. The rest of the median is probably the 80 ms in which a busy site gathers lookups. That stays, since a real night has it anyway.

For the first ten seconds the nodes kept all six cores busy, and that is a seventh of this night. At the real rate the catalog's half minute is a thousandth of it.

| Seconds | `status` | `usage` | `report` | `/metrics` | Overview |
|---|---|---|---|---|---|
| After an ordinary night, on new connections | 0.11 | 0.05 | 0.93 | 0.78 | 0.80 |
| 2 s after the links heal | 0.17 | 0.65 | **2.5** | 0.88 | **2.05** |
| After 20 s | 0.04 | 0.04 | 0.83 | 0.32 | 0.34 |
| After 40 s | 0.06 | 0.05 | 0.32 | 0.29 | 0.34 |

A first report makes a connection to each site, which is three round trips of 250 ms. Just after a cut it also makes another, to confirm that it has a site's records. I changed neither, and did not time pages at full counts.

## Elections

A night after 2,000 elections cost the leader 1.05 times as much, and one after four 0.99 (1,000 hosts). A run beside my compiler gave 1.23, so the earlier 1.24 and 1.39 may have been the load too.
A profile of the aged mesh showed no function that goes through the logs. So I did not fold closed logs into the checkpoint, which [would touch some fifteen rules](aged-catalog.md#options).

## Options that were not built

| Option | Why not |
|---|---|
| List tonight's snapshots ahead of the missed records | The site's own backups would then build on a snapshot whose commit it does not hold, and its records would leave the causal order. A cheaper record also helps joins, rebuilds and every night |
| A filter of all keys in memory | 50 MB at Halvard's counts (computed), and it must be rebuilt as rows are deleted |
| Skip the search for earlier children when a commit arrives | The causal order seems to exclude them. But the catalog's result would then rest on a host's naming only parents that the site holds |
| One generic, compiled decoder in place of the library | A second library to keep right, for five types that matter |

## What is left

- **The rest for a node that is behind decides a large site's return.** It now [follows the work that waits there](bulk-work.md#twelve-nodes), whose gain has been shown only in virtual time.
- Signatures are now the largest cost of a return, and Pebble's compactions cost nearly as much as the applier. Larger memtables should halve those, for 32 MB.
- The first two seconds run at a third of the pace, while three senders compete.
- At ten times the hosts a return takes five minutes. Only an exception to the causal order would change that.
