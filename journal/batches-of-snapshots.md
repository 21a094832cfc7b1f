# Fetching small snapshots in batches

## The problem

A busy site that had been destroyed was rebuilt at 120 snapshots a second, and [the long drill needs 250](core-recording.md#on-fifteen-cores). After a long cut, [history came at ten a second](four-sites-apart.md#the-walls-worst-first), and collections waited for its manifests.
The profile had no peak, so I counted instead.

`meshvault-lab drill catch-up` fills three sites of three nodes with 12,000 of the drill's snapshots, in twelve datasets. It keeps that mesh, and rebuilds one site from a copy of it, 100 and 140 ms from the others.
*Busy* means that twelve hosts go on backing up, without a pause. Each run ends with `check --read-data`, and compares twenty restores with another site's. All were equal.
The folders were in memory. Unless a table says otherwise, each figure is **one run on eight cores of a machine whose load was 60 to 140,** so trust the counts before the times. The calls were counted by a patch that is not kept.

## Where the time went

| | c196077a, at rest | Busy | With batches, at rest | Busy |
|---|---|---|---|---|
| The records are read after, s | 7.3 | 15.2 | 7.8 | 14.4 |
| Half are listed; 90%; all, s | 27; 39; 42 | 52; 85; 93 | 13; 18; 18 | 26; 31; 33 |
| **Snapshots a second, until healthy** | **283** | **123** | **663** | **357** |
| The same while fetching | 348 | 154 | 1,188 | 660 |
| Processor time for each, at the site and at the others, ms | 11.0; 7.8 | 10.9; with the backups' | 2.7; 2.3 | 3.3; with the backups' |
| Checks | 3.0 | 2.9 | 0.04 | 0.09 |
| Requests to other sites | 2.0 | | 0.04 | |
| Lookups in the index, here; there | 8.1; 4.1 | 8.0 | 0.10; 0.11 | 0.24 |
| Reads of shards, here; there | 3.6; 7.2 | 3.6 | 0.10; 0.32 | 0.17 |
| Packs; fsyncs; entries of the log | 0.17; 1.4; 0.27 | 0.22; 2.1; 0.55 | 0.03; 0.34; 0.08 | 0.06; 0.64; 0.15 |
| On the links; stored, kB | 6.2; 39 | 7.4; 43 | 5.1; 30 | 6.4; 34 |

The calls and fsyncs in the third column are of the first version, which had bases on one side only. The busy columns include the copies of the new backups.

The machines were computing: 18.8 ms for each of 348 snapshots a second is 6.5 of the eight cores. The links carried 2 MB/s of over 100, and no disk was involved. There was no long tail: the last tenth took under a tenth of the time.
So each had to have less to do.

## The least that a snapshot can cost

These are the steps that no design saves, as the profile of a run with batches prices them.

| Step | ms for each snapshot |
|---|---|
| The holder reads and hashes the new chunks, and encodes their deltas | 0.50 |
| Each side compares the manifest with its neighbour's once | 0.23 |
| The site decodes, hashes and compresses | 0.18 |
| It writes three copies, and indexes them | 0.20 |
| Nine nodes apply the listing | 0.36 |
| **In all** | **1.5** |

So eight cores could fetch 12,000 in 2.2 s. A snapshot cost twelve times its least. Nearly all the rest was the fixed cost of some 35 calls.

## The options

| Option | Verdict |
|---|---|
| More snapshots under way | [Done before](core-recording.md#on-a-mesh-of-the-drills-size). The processors were full |
| Keep the order of halving, and send many checks and plans in one call | Not built. It saves the calls, but each snapshot still reads bases of its own, in a random order, and is compared five times |
| The holder sends all that differs, in one round trip | Not built. It would send what the site has from other hosts, or has kept through a rollback |
| A pipeline of its own, beside the scheduler | Not built. Caps, shares, stalls, claims and a full site would each need a second version |
| A new form of segment, in which a version builds on the one before it | Not built. It needs a format, and relays and recoding would have to know it. Ordinary segments turned out smaller than before |
| **Chains, in ordinary segments** | Chosen |

A gap of history with up to 128 small snapshots is a *chain*, in which each is compared with the one before. A *batch* has chains of up to 256 snapshots that the same sites list. The missed newest snapshots of many datasets are chains of one.
A batch takes a transfer's steps once: a check, a plan, a check, the segments, and a check that lists. Longer gaps are halved as before, until they fit.

- **One proof covers the beginning of a chain.** It trusts only the chain's listed base, and names the packs of all the differences. It ends at the first tree that lacks anything, since the later ones inherit that. The log takes one claim for it, from format 7 on.
- **A version's bases are the nearest stored ones before and after it.** Versions share most of their changes, and the segment's compression finds that.
- **A batch only stands in for first checks.** Whatever it leaves goes alone, by the old path. So a rotten, fenced or large snapshot needs no case of its own, and nor does an older site.
- **Collection asks for manifests in the same plans,** in batches that grow from 8 to 256 while they are quick.

## Each change

| Change | Before | After |
|---|---|---|
| Batches | 18.8 ms a snapshot, and 42 s | 4.0 ms, and 15 s |
| Bases on both sides | 6.6 kB a snapshot on the links | 5.1 kB. That run took 5.0 ms a snapshot, at twice the load |
| All of them up to the manifests' batches, for a return with 1,000 datasets of twelve small snapshots, 160 to 250 ms away, beside a `gc` | 64 s, 26 ms, 0.63 entries and 8.2 kB | 21 s, 7.1 ms, 0.07 entries and 3.5 kB |
| The same on 31 machines, with 114,000 snapshots of 9,000 hosts and no caps | Ten a second, and `gc` gave up | 600 a second. All was copied in 191 s, and `gc` ended at every site after 144 to 231 s |

The last two rows include [the hold on missed snapshots](tonight-first.md) and a quicker reading of records, which came in the same hour. The earlier run on many machines had far more chunks. The batches of manifests, of restore points and the listings' own turns were not measured by themselves.

The commits before and after the batches also ran a busy rebuild in turn, on eight cores of a quiet machine:

| Three runs each | 294e2c5c | 547ee12d |
|---|---|---|
| Snapshots a second, until healthy | 129, 142, 184 | 380, 344, 409 |
| The same while fetching | 158, 176, 238 | 781, 770, 883 |
| The site's processor time for each, ms | 12.8, 12.9, 9.5 | 2.8, 2.9, 2.5 |

**So a busy rebuild passes the drill's 250 a second, and misses the target of 500.** Of its 29 to 35 s, the replay took 10 to 16, the fetching 14 to 16, and 4 to 6 went by before the site called itself healthy. I did not trace that last wait.

## What I got wrong

- **I took a snapshot's recorded cost for its need.** A missed snapshot also lacks its parents' data. A tester showed that [tonight's waited behind such a batch](bugs/fresh-snapshot-waits-behind-a-batch.md), and that [a batch kept to a slow link](bugs/batch-stays-on-a-slow-link.md).
- **The first chains built on one neighbour.** An old test of bytes passed only because format 7 was not yet on in it.
- **A batch that failed sent its snapshots alone for good.** One cut fails every batch under way, and parks the rest. Now they are barred from batches for 2 s, which doubles each time.
- **A batch needed four snapshots.** After a hold each job starts on its own timer, so about 250 of 1,000 went alone. A large backlog now starts a batch of any size, and batches grow once all places are taken.
- **Chains shared the queue of listings with tonight's snapshots.** On twelve busy nodes 1,454 waited in it. They now have their own, with three entries at a time.
- **Segments mixed hosts,** so a chunk could be [stored as a patch on another host's](bugs/batch-stores-patches-across-hosts.md).
- **All holders shared the places for batches,** so one slow link could take them all. A tester saw that by reading. Each set of holders now has two places of its own.
- **I left buckets out.** Their restore points are over half of the long drill's snapshots.

## What it costs

- A batch fetches no compressed file in its opened form, and looks for no similar object under another key. So a snapshot with 64 kB of changed files that are named as compressed goes alone, as does one that lacks over 1 MiB. Below that, such files and objects may cross whole.
- A chunk that is new within a gap, and gone by its end, has no base.
- A snapshot that goes alone does not wait for a chunk that a batch is fetching, so that may cross twice.
- A newest snapshot that is superseded while it is in a batch is still fetched.
- A rotten chunk at the only holder fails its whole segment. The other snapshots in it are late by a few seconds for each halving of their gap.

## The drill

Seed 430854 ran for its 30 minutes on 7d4961dd, which has only the second of those corrections. It had eight cores, and **my builds, tests and benchmarks ran on the same cores** for most of that time. I stopped it in its last step, the expiry of everything.
It made 10,152 backups, about 7,000 snapshots of buckets and 233 faults. Nothing was lost, no answer was wrong, and the sites agreed at the end. **It failed,** with two late rebuilds, two slow `gc`, and an S3 read that timed out just after its site's leader was wiped. I did not trace the last three.

| Rebuild began at, s | Snapshots | The replay, s | Took, with the outage, s | |
|---|---|---|---|---|
| 5, 80, 249, 395, 442, 755 and 979 | | | 50 to 106 | |
| 1,154 | 8,800 | 55 | **182** | Its leader changed, and another site was rolled back and then destroyed |
| 1,232 | 9,800 | 90 | **163** | Beside that rebuild, and cut off for a while |
| 1,759 | 13,200 | 60 | 90 | It fetched for 28 s, or 470 a second. The hosts stopped after 41 s |

The same seed then ran on 24786bab, with the eight cores to itself, **until I stopped it after 15 minutes.** It made 8,315 backups and 169 faults. The checker's only two violations were reads at the moment of the stop.
Six rebuilds took 47 to 102 s. The one with the fewest faults replayed for 21 s, and fetched 5,000 snapshots in the next 21.
**The seventh was late:** at the stop it had run for 138 s, and still lacked 6,600 of 8,600. Its replay took 70 s. In the next 55 it listed only 400 backups, while its links were cut again and again, a node was drained at each other site, and one of those was destroyed. I did not trace that. The first halvings probably started over after each cut.

## What stands in the way

- **The replay of records is now the longer half:** 43% of a busy rebuild here, and 55 to 90 s of the drill's later rebuilds, with their faults. Nothing can be fetched meanwhile, since half a history says nothing of what is still kept.
- **A snapshot costs 4 to 5 ms, or three times its least.** The rest has no item over a tenth: Go's collector 0.45 ms, a second comparison at the gate 0.1, reading entries of the catalog 0.15, the report's figures 0.15, the holder's compressing of blocks that it then expands 0.1, and the snapshots that halve long gaps 0.15.
- **The first halvings are few and follow one another.** A dataset of 1,000 takes four rounds before its first batch: 3 s at rest, and 10 to 15 in the drill. A chain of every 128th snapshot would save them, but each of those would be a delta against the far ends.
- **While no holder is in reach, each snapshot is checked alone before it is parked.** A cut of 10 s made 9,000 checks, which took 4.4 s of the leader's processors.
