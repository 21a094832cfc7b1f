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
