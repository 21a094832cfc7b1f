# Reading a backlog of records

## The problem

A site that returns from a cut, or is rebuilt, can list nothing new until it has read the records that it missed. [On 49 machines](four-sites-apart.md) twelve nights took 350 s, with the applier 22% busy.
Fresh copies between the healthy sites took eight times as long meanwhile. The causal order of records stays, since releases, claims, locks and checkpoints rest on it.

| Stage, for 108,000 snapshots | Least time |
|---|---|
| The link: 50 to 100 MB | 4 s at 200 Mbit/s, or 12 s with the widest window and a round trip of 250 ms |
| Signatures, at 60 µs a record, on one node | 9 to 26 s of a core, by how many claims share a record |
| The applier, on one thread of each node | 15 s at the 140 µs a snapshot of the development machine. 37 s at the 340 µs of the cluster's machines |
| The same, leaving commits a third of its time | 23 s, and 55 s |

So the applier is the limit, if the three overlap. They did not:

- An entry held at most one batch of 32 KB, and batches grew only while replies were quick. So entries were smallest just when each turn was slowest.
- Signatures were mostly checked in the turn, one by one.
- The receiver gave each batch 2.6 s, however many waited before it. So a slow site refused most of a window, and got it again.

## The design

No record, row or entry has changed. A request has three more fields, which release 0.6 skips.

| Rule | Where |
|---|---|
| Signatures are checked as batches come, on all processors but one | `gossip/backlog.go` |
| A part that has room takes along the batches behind it. Each of those is still answered by what the state holds | `gossip/backlog.go`, `intake.go` |
| A batch waits for as long as those ahead of it move, within the time that its sender allows for them | `gossip/serve.go` |
| Parts are still [sized by time](bulk-work.md). Their least size is 8 KB, 64 KB at a site that is over 4,096 records behind, 32 KB if other sites get the same backlog, and 256 KB at one that is rebuilt after a loss | `gossip/backlog.go` |
| A lost site takes no rests while it replays. It still waits for its slowest node | `Bulk.Urgent` |
| The links that send a long backlog keep abreast, and stay narrow | `gossip/convoy.go` |

A node logs `read a backlog of catalog records` every ten seconds. `sent` over `new` is the sendings of a record. `took` is `applying`, `in_log`, `after_others`, `resting` and `for_slow_nodes`, and the rest of it is the wait for the link or for signatures.

## What each change gained

**The development machine had a load of 60 to 200 on 32 cores, so trust counts and virtual time before its seconds.** The commands are [at the end](#the-commands).

| Change | Measured in | Before | After |
|---|---|---|---|
| 1. The pipeline: the first four rules | `TestABusySiteReadsALongBacklogOnceAndInFewEntries`, virtual time, three runs | 22 to 26 s, and 6.3 to 7.1 sendings | 6.3 to 8.1 s, and 1.6 to 2.0 |
| | `BenchmarkReturn`, one node, one run | 8.3 s | 5.3 s |
| | Three busy nodes, one run | 14.8 s, and 1.8 sendings | 8.0 s, and 1.1 |
| 2. Signatures of a sender that trails are checked outside the turn too | Three busy nodes, three alternating runs | 11.8, 7.5 and 10.6 s | 9.8, 6.6 and 8.6 s |
| 3. A pull that was redundant is not repeated at once | Twelve real nodes on six cores, two runs and one | 2.1 and 2.4 sendings | 1.3 |
| 4. Links keep abreast | `TestAFreshRecordDoesNotWaitForAReturnedSitesBacklog`, virtual time | A fresh record waits up to 2.7 s, and 3,900 records are relayed | 0.73 s, and 160 |
| 5. They stay narrow meanwhile | Virtual time, with sites of 40, 60 and 100 µs a record | Median 190 ms, longest 470 | 45 and 265, and the backlog takes as long |
| 6. The row cache has 64 locks, and an entry remembers the rows that it has read | An execution trace of a busy node, before the change | The applier waited 1.15 of 5.7 s for that one lock | Not timed by itself |
| 7. A replay takes no rests | The log's line, beside backups | 2.4 of 10 s were rests | Not timed by itself |
| 8. A large entry's old rows are looked up, hashed and cached on four cores | A profile on the cluster, before the change | 18% of the applier | Not timed by itself |
| 9. The log's mean latency counts as rest, not its least. A node says at once that it has caught up. The state's checksum gives way | The cluster's lines, before the change | The applier had 0.60 of its time, where 0.67 is allowed | Not timed by themselves |

Changes 1 to 4 and 6 to 9 together, on a machine that ran nothing else, in three alternating runs. Its neighbours stole much in the runs with a star.

| | Before | After |
|---|---|---|
| A return of 54,000 snapshots at one node, s | 15.4, 13.4, 24.1* | 10.9, 18.0*, 17.4* |
| A commit's p99 there, ms | 13, 12, 15* | **29, 36\*, 34\*** |
| A fresh record's p99 between two others, ms | 38, 21, 74* | **108, 102\*, 105\*** |
| A return of 27,000 at three busy nodes, s | 11.4, 9.9, 18.5* | 8.4, 14.9*, 11.4* |
| A replay with expiries and releases, snapshots a second | 918, 1,013, 778* | 2,437, 1,457*, 1,469* |

An idle site gains only about 1.4 times, since it was near its applier's pace before. The gain is at a busy one.

## What it costs

- Commits wait for larger entries while a site is far behind, as the table shows. Where all sites are equally quick, so do fresh records. Change 5 came after those runs.
- Each entry of a commit at a replaying site waits for one part, of 256 KB or more.
- A quick site reads a returned site's backlog at the pace of the slowest. It gets at least 1,000 records a second, and stops waiting once it is 32,768 ahead, or the other has taken nothing for 2 s.
- A checksum of the state takes up to five times as long beside bulk work.
- A site of release 0.6 that is rebuilt from upgraded ones gets batches of 128 KB only while it is quick. Rebuilds of 1,800 snapshots from that release and to it both ended well.

## Options

| Option | Result |
|---|---|
| Send batches of 128 KB, and take each whole | Tried first, in single runs: 2.4 times as quick, and 5.5 times beside a node that is behind, with a commit's p99 up to 160 ms. But a batch's size is then the link's business and the applier's at once. Links that keep abreast need small batches, and a busy applier large entries |
| Keep links abreast by what they have sent | A fresh record waited 0.84 to 1.2 s, since the slow peer holds a whole window. A link now estimates what waits at its peer from the time of its replies |
| A link yields a backlog by all its recent replies, and not by the last | Built in 8c2cdeaa, and taken back in e28ec476. Nine runs each gave 1.6 to 2.3 sendings with it, and 1.7 to 2.4 without |
| Check only the last signature of a run, since each record has the hash of the one before | Not built. That hash leaves the signature out. A site would store a damaged one unseen, and a rebuild from it could stop there for good |
| Tables for each site's key, or signatures checked in batches | Not built. They might save two thirds of 60 µs (computed), beside the applier and not on it, with cryptography of our own |
| Two parts under way, or no rests in a return | Not built. Commits on the cluster already took twice as long as on an ordinary night |
| Tell the digest that a new snapshot's index rows are new | Not built. One leftover row would make every node call its state damaged |

## Wrong guesses

- I took the persistent second sender in the logs for a site that would not yield, and built the third option for it. It was the returned site's own leader. It pulled batch after batch, because the backlog had yet to reach one of the logs.
- On a crowded machine the applier ran for 0.5 s of the 6.2 s in which it was applying. I expected the same on the cluster. There it was computing all that time, at under half the speed.

## On many machines

Two sites of twelve nodes and two of three, with four cores each, played a return after twelve nights of 12,000 hosts. Each column is one run, and has the other changes of its hour too, such as rests for the report's figures.

| | An ordinary night | Changes 1 to 4 | Also 6 to 9 | Target |
|---|---|---|---|---|
| The returned site has the records of 108,000 snapshots, s | | 78 | 48 | 50 |
| Of that: applying; slow nodes; the log; rests | | 37; 18; 11; 11 | 23; 11; 11; 2 | |
| The others have its 36,000, s | | 21 | 33 | 50 |
| A commit's p99 over the night, at the returned site, s | 0.33 | 0.69 | 0.53 | 0.66 |
| The same elsewhere | 0.15 | **0.34** | **0.36** | 0.30 |
| A fresh copy's p99, s | 0.39 | **0.82** | **2.7** | 0.58 |

Both misses of the second run lay in the 33 s in which the healthy sites read the backlog. One node of a site of three had lost 45% of its processors to other tenants.
Bulk work waits at most 100 ms for a slow node, so parts of 64 KB came at 1,550 records a second, which was more than it could apply. It fell seconds behind, and other sites relayed the backlog to it as well.
I take it that it had refused fresh records whose predecessors waited for its own applier. No line of the log shows that.

So a site that reads a returned site's backlog now takes parts from 32 KB, and a batch is not refused early while the node's applier has work. Those two changes and change 5 came after these runs.

### A stall

In a third run, with those, the other sites had the records after 22 s, with two slow commits and one slow copy. But the returned site's leader lost 28% of its processors. The records took 60 s, and **248 of 370 commits took over a second meanwhile, and up to 23 s.**
The slow leader made the log slow, and parts grow with the log's latency. They reached 700 records, while the wait for a slow node stayed at 100 ms. So the leader was given more than it could apply, for a minute.
Release 0.6 had as long a stall on those machines. The pipeline did bring this way to it, since a part used to end with its batch.

The parts of a long backlog now start again from their least size whenever a node is behind. `TestLongBulkWorkDoesNotBuryASlowLeaderBehindASlowLog` has a leader that is five times slower, and syncs of 70 ms, on virtual time.
Its longest write fell from 6.0 s to 1.4 s, and the leader stays 97% busy. I had guessed 1.2 s. Merely holding parts at their least size while a node is behind also gave 1.4 s.
The cost is at a site that is always behind: `TestABusySiteReadsALongBacklogOnceAndInFewEntries` took about 9 s, in place of 5 to 7.
Other bulk work, and the backlog of a site that is rebuilt, still grow beside a node that is behind. They were left alone, since nothing has measured what the rule would cost them.

## What stands in the way

- **A site reads no faster than its slowest node applies,** and the links keep the other sites at that pace. A node that is slower than the least pace still falls behind, and commits there wait. That pace is about 1,500 records a second at the returned site, and half of that at the others.
- **The applier's profile is flat.** On the cluster, commits were 27% of it, claims 15%, verdicts 8%, writing the rows 28% and noting changes for the figures 7%. Allocation is a fifth, spread over all of those.
- Beside it, each node spent nearly as much on Pebble's compactions, and three quarters as much on garbage collection. Larger memtables were not tried, and commits beside a collection were not timed again after change 9.
- Two sites may go on sending one backlog to different nodes, each bringing a part. That lasted 40 s on the cluster, at 1.3 sendings.
- The first window leaves before any peer's pace is known, so a fresh record may wait for all of it once.
- A fresh record still waits for the whole backlog at a site that gets it only through a third.

## The commands

```sh
bench() { go test ./internal/mesh/gossip -run - -benchtime 1x -bench "$@"; }
bench 'Return$' -hosts 2400 -far-nights 0                                     # one node
bench 'Return$' -hosts 2400 -far-nights 0 -far-nodes 3 -sync 10ms -busy 3ms   # three busy nodes; 1,600 hosts for change 2
bench 'Return$' -hosts 6000; bench 'Return$' -hosts 3000 -far-nodes 3 -sync 10ms -busy 3ms; bench Replay -hosts 1600
meshvault-lab drill catch-up FOLDER --small --snapshots 9000 --busy 12        # a replay beside backups
```
