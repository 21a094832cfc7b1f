# Commits pass bulk work

## The problem

Every node applies its site's log in order, on one thread. Whatever came in a burst went into that log as fast as it could be proposed, in entries of 1,024 items, and commits queued behind it.
On the night of a site's return, commits took 33 s there and 23 s elsewhere, against about 1 s, and leaders fell ([four-writing-sites](four-writing-sites.md)). Beside a collection, a small backup took 16 times as long.
The leader's bound on its backlog counts entries, and one entry may take 0.1 ms or a third of a second.

## The design

Bulk work waits outside the log, at the node that proposes it. Nothing is stored, and no entry has changed, so it needs no format.

| Rule | Why |
|---|---|
| An entry is sized to take the applier about 8 ms, from the measured time of the last few of its kind | A commit is about five entries, and each may wait for one |
| Where the log is slower than that, an entry may take as long as the applier idled while the last was on its way, and a quarter of what others took. At most 100 ms | With one entry at a time, throughput would otherwise follow the log's latency |
| A node has one under way | So the backlog's cost is bounded |
| After any entry of 2 ms or more, bulk work rests for half as long | Every node applies every entry, so this shares the applier among all nodes' bulk work without a message |
| It waits while any current node is [behind in work](#twelve-nodes): 200 ms of costly entries wait at a follower, or 50 at the leader, or any entry has waited for 500. Nodes say that in their probes | The slowest node sets the pace |
| It rests for at most 100 ms | Records of other sites must arrive at a busy site too |

It carries batches of over 8 KB of records, condemnations, pardons, verdicts on packs, drops, swept garbage, bad shards, a policy's expiries, and releases.

A site that is far behind, or rebuilt after a loss, takes [larger parts](reading-a-backlog.md), since [small parts starved its replay](core-recording.md#with-profiles-of-every-node) on busy processors.

## Options

| Option | Result |
|---|---|
| A large batch waits until the leader has applied the last | Tried before, for records alone. Commit p99 fell from 2.5–5.6 s to 1.1–1.5 s, and p50 rose from 0.08 to 0.2 s |
| The leader holds bulk proposals back | Not built. A node's proposals are numbered, and one that is overtaken never applies. A busy node's bulk work would starve, unless the envelope got a second sequence and a format |
| The leader hands out turns | Not built. It adds a call to each entry, and knows nothing of a slow follower |
| Tonight's records ahead of the missed ones | Not built. Releases, checkpoints and claims all rely on a site's holding all that a record's author held |

## In virtual time

`TestCommitsPassBulkWork` has eight workers with 9.6 s of work, at 0.3 ms an item. No write takes over 20 ms, or 40 when all three nodes propose, or 500 at a node that is four times slower. There is no election.
In `TestCommitsPassABacklogOfRecords`, three sites send a fourth 1.2 s of records. They arrived in 1.8 to 2.1 s, and the longest commit took 12 to 17 ms (three runs). Unpaced, those were 1.3 s and 77 ms.

## A return

3,000 hosts that keep three snapshots, and a cut of twelve nights: the far site lacked 27,000 snapshots, and the others 9,000.

```sh
scale fill --kit cut --hosts 3000 --keep 3 --changing 2
scale measure --speed 720 --kit cut --acts night,cut
scale measure --speed 360 --days 0 --from cut --kit run --acts return
```

**Each column is one run, on eight shared cores of a machine whose load was 100 to 290 on 32, and differed between runs.** The applier took up to 35 ms for what needs a few. So these runs show which stalls have gone, and can't show whether a target is met.
The ordinary night ran at a load of about 50: its commit p99 was 0.19 s at the far site and 0.24 s elsewhere, and its copy p99 0.5 s.

| | Before | 1. Small entries | 2. They grow with latency | 3. Batches take turns | 4. Averages, late checks |
|---|---|---|---|---|---|
| Load, about | 130 | 110 | 130 | 170 | 230 |
| Commit p50; p99 at the far site, s | 2.9; 60 | 0.55; 2.9 | 0.42; 1.8 | 0.70; 2.6 | 0.98; 6.2 |
| The same elsewhere | 1.7; 23 | 0.39; 1.7 | 0.69; 6.2 | 1.0; 5.7 | 1.8; 10 |
| A fresh copy's p99, s | 30 | 12 | 16 | 13 | 20 |
| Changes of leader | 2 | 0 | 0 | 0 | 0 |
| Snapshots that the far site knew after 120 s, of 48,000 | 34,200 | 29,500 | 25,000 | 22,900 | 27,600 |
| It lists one of tonight's, s | 159 | Over 148 | Over 152 | Over 186 | Over 204 |

It knew about 18,750 by itself. Steps 2 to 4 also have the [window of pending snapshots](pending-window.md).

**What went wrong.**

- One small entry at a time is bound by latency. A turn took 170 ms for 5 KB: 35 of rest, 60 with the applier idle, 30 of other entries and 35 of its own.
- Letting entries grow did nothing at first. They shrank at once after a slow entry and grew by quarters, so noise kept them at their least size. Averaging the last few and checking signatures later together doubled the catalog's pace from step 3.
- Three sites send a returning one the same records. Their batches took parts in turn, and each part was sifted before its wait, so most were duplicates by then. A node now takes one batch of a backlog at a time. In virtual time the backlog comes at the full share. On the loaded machine I could not see the gain.
- A batch that is refused for lack of time comes again, and its signatures were checked each time that it waited. That took 2.2 s of a node's CPU in 12 s, and its applier 0.5. They are now checked when the batch's turn is near.

## Beside a collection

`go test ./internal/snapshots/collect -run - -bench BesideA -benchtime 1x` drops 12,000 packs on three nodes in memory. Three alternating runs, at a load of about 80:

| | `gc`, s | A small backup's p50 alone, ms | During the drops, over that | Over the whole collection |
|---|---|---|---|---|
| Before | 1.4, 1.3, 1.3 | 6.8, 6.7, 5.2 | 5.9x, 6.6x, 7.6x | 3.2x, 5.0x, 4.4x |
| Paced | 2.3, 1.8, 1.4 | 6.3, 4.9, 4.7 | 2.4x, 2.4x, 1.6x | 2.3x, 2.2x, 1.1x |

The target of 1.5x is missed here. The drops add 3 to 9 ms, where they added 33 to 37. That would be 1.2x for the real backup of 50 ms with which the target was set, but that was not run.
Each run has only a few dozen backups. The paced side also has the other changes to collection of that hour.

## Twelve nodes

[On 48 machines](cheaper-records.md#two-benchmarks) a returning site knew 45,000 of 108,000 snapshots after 125 s. Bulk work was seen resting, other sites' requests for plans waited in a barrier, and uploads waited in `usage.(*book).keep`.
The first reading was that one of twelve nodes is nearly always behind. The profiles show more: **the leader was behind in each of the three dumps.**

| | Just after the heal | In the next dump | Minute 8 |
|---|---|---|---|
| Requests for plans that waited for the leader's applier | 15 | 33 | 47 |
| Calls in `keep` | 72 | 83 | |
| The leader's applier | In an entry | In an entry | In an entry, waiting for a lock of Pebble's cache |

That applier used only 20 to 30% of a core. Its process used five or six of eight, with up to 0.9 in the garbage collector's assists, and the hypervisor stole up to 2.3. So it was probably starved and not idle, and a CPU profile can't tell which.
`keep` is no wall by itself. It has one entry under way for all hosts, so an upload waits at most twice for the leader's queue.

The rule had been that a node is behind once any entry has waited 100 ms, and that each part then rests for 100. Age says nothing of what resting would gain: a node that has just stood still, or has a queue of small entries, held bulk work back as much as one that is buried in it.
A node now adds up what its waiting entries will cost, from its own recent times for each kind and size of entry. No message or entry has changed.

**The next figures are from virtual time, and none of this has run on many machines.** They are from `TestTwelveNodesPaceBulkWorkByTheWorkThatWaits` and `TestBulkWorkDoesNotRestForSmallEntriesOrForOneLargeOne`, whose three nodes give the last three rows.

| Bulk work's share of the slowest applier; longest write at that node, ms | By age | 1. By all work | 2. By costly work, less the entry under way | 3. A rest ends early | 4. Age counts from 500 ms |
|---|---|---|---|---|---|
| All well | 0.67; 7 | 0.67; 7 | 0.67; 7 | 0.67; 7 | 0.67; 7 |
| The nodes stop in turn, for 150 ms | 0.31 | 0.56 | 0.56 | 0.56 | 0.56 |
| For 250 ms | 0.27 | 0.52 | 0.54 | 0.54 | 0.54 |
| For a second | 0.09 | 0.20 | 0.20 | 0.21 | 0.21 |
| The leader is four times slower | 0.91; 326 | 0.78; 108 | 0.86; 139 | 0.90; 108 | 0.97; 108 |
| A follower is | 0.91; 326 | 1.0; 326 | 1.0; 326 | 1.0; 326 | 1.0; 326 |
| A follower is ten times slower | 1.0; 832 | 1.0; 520 | 1.0; 520 | 1.0; 520 | 1.0; 520 |
| 60 ms of small entries always wait | 0.08 | 0.08 | 0.17 | 0.17 | 0.17 |
| 150 ms of them | 0.10 | 0.10 | 0.10 | 0.10 | 0.16 |
| Parts of 75 ms, as in a rebuild | 0.68 | 0.45 | 0.68 | 0.68 | 0.68 |

With stops, the longest write is about one stop in every column. Step 1 is the commit "Call an applier behind by all the work that waits for it". It passed the tests that I had then, and would have slowed a rebuild by a third.
Up to step 3, a quarter of the oldest entry's age counted as work. With the leader's lower limit, that brought the old rule back.

Beside bulk work, at a leader that is four times slower, the longest upload fell from 410 ms to 124 (`TestUploadsPassBulkWorkAtASlowLeader`).

**Plans.** A node whose own state lists the snapshot now serves its plan with no barrier. That state has the snapshot's packs, and every placement rule that came before it, which is what a fence promises. The node still catches up for any other snapshot, and before it calls a manifest node absent.
With 400 ms of work at each applier, twelve plans took 366 ms before, and under 50 now. Dropping the barrier altogether let a stale node serve a later backup's manifest across a fence, which a test now shows.

**This was taken back once,** in bca683bc, since only a part of the tests had run on it. The commits 6d0ba187 to d3e1edb4 have its steps. It returned unchanged after a reading by a model that wrote none of it, the rolling upgrade, the tests of collection and expiry, and fifteen seeds of the simulation.
That reading asked whether a stale node can now expire or free something. It can't: a plan is only read, and the asking site checks each manifest node against its name. The one thing that a plan may write is a miss, and the node catches up before that.

| Not built | Why |
|---|---|
| A rest that grows with the lag | A slow node's queue would settle at several times today's |
| Several entries of `keep` under way | It saves at most one of two waits, and gives a starved applier more entries |
| `keep` returns at the commit, before the entry is applied | Whether an entry counts is decided when it is applied. The book also reads its rows back from the state |

### On real processes

400 hosts and four sites of three nodes played a return after twelve nights, with and without this change. Each build ran five times on copies of one mesh, in pairs.

```sh
scale fill --kit base --hosts 400 --keep 3 --changing 2
scale measure --speed 1440 --from base --kit cut --acts night,cut
scale measure --speed 720 --days 0 --limit 90s --capped=false --from cut --kit run --program ./scale-$build --acts return
```

| Seconds | By age | Median | By work, and plans without a barrier | Median |
|---|---|---|---|---|
| The far site lists one of tonight's | 79, 73, 48, 126, 89 | 79 | 78, 65, 50, 95, 73 | 73 |
| Commit p99 there | 8.0, 12, 4.2, 11, 17 | 11 | **43**, 11, 11, 12, 15 | 12 |
| Commit p99 elsewhere | 4.4, 9.2, 1.0, 3.0, 4.2 | 4.2 | 4.3, 4.2, 2.1, 3.0, 2.6 | 3.0 |
| A fresh copy's p99 | 20, 13, 2.7, 4.2, 6.4 | 6.4 | 7.4, 5.8, 3.8, 11, 5.7 | 5.8 |
| Changes of leader | None | | One, at the far site | |

**These runs show neither a gain nor a loss.** The twelve nodes kept their three cores busy, other tests shared those for part of the time, and one build's runs differ more than the builds do. No backup failed, and all sampled restores equalled their sources.
I don't know why commits took 43 s in one run, whose logs I did not keep. A site that serves plans while it is behind does take on more work at that time, so look there first if it comes again.
The change is meant for twelve nodes that stand still in turn. Three nodes that are all starved can't show that, so its gain still rests on virtual time.

## What is left

- **A leader whose applier is starved still sets a return's pace,** and no pacing can raise that. In the second profile the state's checksum took 16% of the site's CPU, the garbage collector 15%, index lookups 15% and the report's figures 7%. The checksum was due because the nodes had just been restarted.
- **A returning site still reads the missed records before tonight's, and now more slowly.** At 0.4 ms each and two thirds of the applier, Halvard's 108,000 take 65 s at best, against a target of 30. That needs a cheaper record, or an exception to the causal order.
- A healthy site's fresh record comes after all that it has taken of the returning site's backlog. A site that takes that backlog more slowly gets the fresh one that much later. The returning site could keep its links level, at the price of its own first off-site copies.
- Some steps take 1,000 items whoever proposes them: starting trash periods, freeing, and trimming. One record of release 0.5 may also name 1,000 snapshots.
- A collection took up to three times as long, so its drops are more often overtaken by a new pending snapshot. The parts that were dropped stay dropped.
- The first entry of a leader's first expiry counts as a change of the policies, so the other parts of that page are judged again before their release.
