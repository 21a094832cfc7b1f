# Halvard's counts on forty machines

## The question

[One machine could not say](store-life.md#the-question-for-many-machines) whether collection, monitoring, commits and a restart meet their targets at 2.7 billion chunks. [Earlier runs at scale](earlier-scale.md#the-first-run-at-halvards-counts) has the first result.
This is how the run went. Each figure is from one run. Up to 64% of some machines' processor time was taken by their neighbours, and which machines changed by the minute. So trust CPU before seconds.

## The first try: eighty small machines

I had planned 80 machines, at 160 µs a chunk and 0.25 s a backup. They took 450 µs, half of it in the kernel and the network's tunnels, and 70 to 130 backups a second. Loading would have taken over three hours, so I stopped after seven minutes.

| Bottleneck | How I knew | Change |
|---|---|---|
| Each pack sent a call to every node, for the index | 250 packets a pack | The updates for one node share a call |
| The leader sent two messages to each node for each entry, and a heartbeat for each read | 60 goroutines waited for its Raft lock, at 1,100 entries a second | Proposals wait for the round before. Only voters confirm reads |
| Every entry copied the table of pins | A tenth of the applier | It is copied only if someone has read it |
| Every node applies every entry | 175 µs a pack, on each of 80 | Forty machines of eight cores, with the shards in memory |

Together these took the first backups from 0.49 to 1.55 million chunks a second, and small backups to 530 to 700 a second. **I changed the machines and the code at once, so I can't say what each gained.**

## Filling

The rate fell to 1.1 million a second by 500 million chunks, and then held. Half of the CPU was the gate's lookups of chunks that the index no longer remembered as new. Two backups at a time in place of eight gained 15%.

- The detector read again, on another node, the manifests that the commit had just read. It now runs where the commit did. With a larger cache for the site's state and a smaller usage book, a night went from 262–290 µs a chunk to 224–241.
- The usage book looked up each of a host's backups of the last day under its lock. That was 19% of a core at nine backups a host. Saved backups now [leave the book](figures.md).
- Hosts choose nodes at random, so nearly all open commits gathered on the slowest. I bounded a node's checks at 24 and sent the rest on. Full nights took 98 and 99 s, against 93 and 106, so it is off: see `boundChecks` in `internal/ingest`.
- Nights took 81 to 258 s for the same CPU. A lookup waits until its node has applied the log, so the slowest machine sets the pace. Nothing hedges against one that is only a few times slower.

Quiet nights cost three fifths of a full one's CPU, for a third of the chunks. I had guessed a third. So the last 28 nights of history got no change at all, which makes their trees cheaper to mark than real ones.

## A machine is lost

One machine vanished in night 28, at 2.69 billion chunks. That was not planned, and it found more than the rest of the run.

| What happened | Cause | Now |
|---|---|---|
| No backup was confirmed for minutes | Repair of tiny packs made 5,000 to 12,000 entries a second, where real ones would make a few hundred | The miniature repairs at a real pace |
| The leader's applier fell 450,000 entries behind, and it kept the lead | A proposer waits only for its own node | A leader starts no round while 1,024 entries are unapplied, and hands over to a voter that is two seconds ahead. At first that was 2,048 entries, which the bound kept a slow leader from reaching: a second's work took 18 s, and now under 5. On virtual time, one at half speed fell 4,130 behind, and now under 1,424 |
| After a kill, the site waited 90 s for that node | It had the best log | Open, for a follower |
| One entry deleted about a million rows | It cleared all of the lost node's garbage | 1,024 at a time. My first version then cleared only 925 a second |
| Inventories took 90 to 150 s, and four minutes on the node that lagged | One core decoded the whole table | All cores: 20 to 50 s |
| The new node fell off the log, was sent the 3 GB state, and fell off again | The log was truncated just after each transfer | [The leader keeps it](log-truncation.md) |
| Collection waited for that node for three minutes | An order waits until its node has caught up | I paused the node. Collection now [does without it](collection-goes-on.md#a-node-that-lags) |

## Collection

**The first mark left Go's collector on two thirds of the CPU.** The live heap was 3.5 GB of a limit of 3.75: 1.1 of Pebble's caches, 1.0 of the index's filters, 0.5 of marks and 0.4 of manifest nodes.
The limit grew with `cache` byte for byte, and left no room for garbage. A third of a large cache now stays unfilled, and the collector took 12 to 20%. It still took half on a node that held marks and tallies while it built filters.

Before the run I had changed weighing from reading the code: the leader scans the table in place of two seeks a pack, tallies are encoded by hand, and a node holds at most 7.3 million, in 270 MB.
That bound makes two passes over the index at this size, which doubles the nodes' part. I did not time the old code here.

The steps took 661 s to mark, of which about 240 were retries and waits for the lagging node, 701 to weigh, 21 to condemn, 39 to mark again and 33 to judge. The leader's adding up was about a third of the weighing.
The sweep then deferred everything. I take the cause to be the backup that is always open, since the paused node could not say what that relied on. I ended that backup and moved the lead, and packs began to go. That is [fixed](collection-goes-on.md).

Forty scrapes at once took 105 s, and held up uploads. Each added up the costs of 21,000 freed snapshots under the book's lock. Those are normally older than the day that counts. They are now added outside the lock, which was not run at this size.

## Must the pack table be partitioned?

Not at this size. It and the catalog take 3.3 GB on each node, and a night's 240,000 packs cost each node about a minute of one core. [Scale](../docs/scale.md#what-breaks-first-at-ten-times-that) has the design for when it must.

## The second run

**At 2.7 billion chunks, 12 million packs and 660,000 snapshots, do nights of 50 million chunks with nightly expiry and collection keep up?** The first run's only sweep did not end. The store takes 1.3 TB, and forty machines are the fewest that hold it.

**It did not answer that.** At 2.58 billion chunks, a start took 141 s, a collection took 37 minutes up to its sweep, and ten minutes of sweep freed 87 million chunks. [A third run](aged-store.md) saw a collection end. I planned 45 minutes of filling and three collections of 15. The filling took 65, and one collection took the rest.

### An old store in a hurry

A young store frees only two thirds of each night's garbage, since collection lets 15% lie. So `--wear` begins at that limit. On one machine, 5.9 million chunks then stayed at 1.13 to 1.14 times the live ones for six nights.
The last four freed 1.0 to 1.3 and copied 1.2 to 1.4 times their ingest, priced at 1.5 to 2.4 hours. Wear is evenly scattered, and so costs more copying than [garbage that has grown](steady-collection.md).
Scaled to 50 million, those nights emptied 520,000 to 630,000 packs. One collection takes at most 524,288, so such a store would keep somewhat more garbage.

### Filling

Every node applies every entry of the log on one thread, and that was the limit. Each row adds to those above, and is one sample of a minute or less. The patches were only for filling, and are not kept.

| | Million chunks a second |
|---|---|
| 48 machines, of which the worst lost 60% to its neighbours | 0.3 |
| The best 46 of 56 | 0.7 |
| One entry for many packs; no syncs of the log, copies of the state, flash or reviews | 0.25 to 0.9 |
| **A node that is 0.7 s behind the log refuses hosts;** each host keeps to one node; a filter of pack IDs | 1.1 to 1.3 |
| The same, beyond 1.3 billion chunks | 0.6 to 0.8 |

- **A node that lags still takes hosts' calls, and so gathers nearly all of them.** Later, two unpatched nodes had 341 calls open, and no other more than 11. `status` through such a node took 20 s and showed no leader. This is open. The refusal needs a rule for when all nodes lag.
- **An index that falls 50,000 packs behind reads trailers, at 1,500 to 4,500 a second.** Larger steps gained little. Six nodes ended 1 to 6 million packs behind. I deleted their indexes, and five copied them from other nodes in about ten minutes. A node should choose that by itself.
- Restarting a lagging node to help it was a mistake. It counted as down for nine minutes, and a million packs were repaired.
- One node ran out of files at the machines' limit of 20,000, and ended. The packaged service allows 262,144. Part of the index then lacked an up-to-date holder, backups failed, and I stopped at 96% of the chunks. Five nodes were given a copy of another's state.

### The collection

Commits wait for the slowest node's inventory, so the first came after 141 s.
To save time I kept 54 snapshots for three minutes, while night 55 had begun. About 2,300 hosts lost their second snapshot too, which the program's check rightly reported. I turned that check off for that night.

| Minute | |
|---|---|
| 0 to 4 | Half of the snapshots are marked, beside the night |
| 4 to 6 | Nodes lag, and the mark is taken up three times. Each attempt first scans the catalog for 30 s |
| 10 | It weighs |
| Later | It goes on with 45 nodes where it had 43, so it must have marked anew. The log gave no reason, and now does |
| 26 | Two slow nodes lag as they apply the condemnation. **The next attempt weighs everything again** |
| 37 to 47 | The sweep drops 419,000 packs, at up to 1,500 a second while none needs copying. I held back the next night so that it might end, and it did not |

The leader now keeps its choice across attempts. That was not run at this size.

Before the run I had each node read its partitions on three processors, and the leader fetch pages ahead. **I can't show that this gained anything.** The leader's live heap was 3.3 GB of a limit of 3.9, and Go's collector took 63% of its CPU while the other nodes idled.
Caches, filters, marks and tallies need one budget. That is open.
