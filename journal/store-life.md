# A store's life in miniature

## The problem

No large run had expired anything. The old `test/scale` gave each host a wholly new folder each night, and its packs held thousands of tiny chunks. So it had neither history nor a real pack table, and whatever grows with those stayed hidden.
[The new one](../docs/dev/scale.md) plays incremental nights, and [Earlier runs at scale](earlier-scale.md#growth-with-the-store) has its figures. All runs here were made once, on eight cores of a machine with a load of 18 to 65. Trust the counts first, then CPU.

## Choices

| Question | Options | Choice |
|---|---|---|
| How does a pack get 225 chunks? | A smaller size in bytes | Manifest nodes keep their real size, and would fill a pack with five |
| | **A limit on chunks, and a block for each** | My first run had 840 chunks a pack, because the hosts' process still grouped them |
| How do days pass? | Jumping clocks, with daily and monthly policies | Not built. Garbage would be steady only after a simulated year |
| | **`--keep-last 55`, with shortened waits** | Steady from night 55 |
| How do machines keep in step? | A coordinator on a port of its own | Not built. It would need state of its own for resuming |
| | **Small snapshots in the store** | Resuming comes free. With the scrapes they cost about 45 s of CPU a night at 40 nodes. I blamed every machine's polling of all notes, and removing that gained nothing that I could measure |
| What is live? | **The hosts count their own chunks** | Before any expiry, the store of 45 million held 1.004 times that count |
| Does a lone site look for rot? | Yes, as a real one does | Each commit would read all of its host, since tiny chunks never reach the limit in bytes. So the miniature stands for one site of several |

Halvard's figures don't all hold at once: 55 nights of 50 million chunks are already the whole store, with no first backups. So the nights that are only history have a third of the change.
Its 31 billion references are not played either. A first backup must send and look up every shared chunk, so they would multiply the loading by about ten.

## What grew faster than the job

**A restart of the whole site made commits copy their hosts.** After a kill at 47 million chunks, a night took 79 s in place of 13, and the slowest commits 56 s. I blamed the index's filters, which are not stored. They were a quarter of the CPU in the first ten seconds, and absent from a later profile.
That one showed `gate.strengthen`. A node's old shards count only after its inventory, and everyone waited a fixed 2 s for that. The inventory takes 4.4 µs of CPU for each pack of the site, or 53 s at Halvard. Once the wait ran out, every old pack seemed to lack spares. So the gate looked up each chunk of the snapshot, and stored it again.

Now whoever needs the old shards waits for as long as an inventory of that many packs may take. Writers of new packs still wait only 2 s, so one restarting node holds nobody up.

| A night of 0.82 million chunks with the site killed, and collection compiled out | Chunks added | The night |
|---|---|---|
| Before | 4.0 million | Not ended after 150 s |
| After | 0.82 million | 24 s, against 11 with no fault |

**Looking for repairs took 12% of all CPU at 40 healthy nodes.** Each node planned for every shape four times a second, and sorted all nodes for each. There were 277 shapes after 9,000 packs.
Sorting once took a look at 64 nodes and 2,000 shapes from 44 ms to 30 (`BenchmarkBacklogs`). A node now also rests a hundred times as long as it looked, and at most 5 s, which is how much later a repair may begin. With both, the first night at 40 nodes went from 93 to 79 µs a chunk. The next two nights did not change.

**Collection did not keep up, and is not fixed here.** At 9 million chunks one run took 114 s and then rested ten times that, so six nights of expiry freed nothing. At 47 million none had ended after four minutes.

## What held, or was left

- The pack table takes 136 bytes of disk a pack, of which the rows of users are 10. They number 1.2 a pack with a seventh of each host shared. Halvard's sharing would give about 12, or 1.1 GB a node. How repeated copying spreads them is not measured.
- The catalog takes 1.1 KB a snapshot. A policy's pass took 0.5 s over 12,000.
- A night's CPU for a chunk rose from 48 µs on night 1 to 80 on night 10, and 92 on night 62. On night 18 no part stood out: comparing manifests was 11%, and Go's collector 15%. The index's lookups were 5%.
- The first backups spent half of their CPU in lookups. I take those to be of shared chunks, and of names that the index no longer remembered at the gate.
- Building the filters after a restart takes at least 0.13 µs an entry, or two minutes for a node of Halvard's. Commits go on meanwhile.
- A merge of the index doubled its size on disk for a while.

## The question for many machines

**With 2.7 billion chunks, 12 million packs and 660,000 snapshots, do collection, monitoring, commits and a restart meet their targets?** One machine cannot say, since the store takes 1.2 TB.

| Loading costs | Nodes' CPU | Hosts' CPU |
|---|---|---|
| A chunk of the first backups, six nodes: 1.2; 5; 24 million | 32; 38; 51 µs | 3 to 4 µs |
| The same at 40 nodes, 1.3 million | 79 µs | 6 µs |
| A tiny backup, among 12,000 hosts on six nodes | 15 ms | 2 ms |

Every node hears of every pack, so each node adds about 1.4 µs a chunk. Use the fewest machines that hold the store.

A chunk takes about 190 bytes of index and 250 of shards, and every node has 2.4 GB of state. **80 machines of 2 cores and 8 GiB** then hold 17.5 GB each, or 24 while the index merges. Their 6.5 GB of index don't fit in memory beside the node.
At an extrapolated 160 µs a chunk and a guessed 0.25 s a backup, loading is 170 hours of CPU, or 80 minutes at four fifths of the cores. With ten nights of five minutes, that is **about 350 core-hours**. A second site doubles it.

Forty machines were rehearsed as forty processes, with the leader and then the whole site killed.
