# Two nodes down: a third parity shard

## The problem

A commit needs a spare for every chunk, old ones included. With two of twelve nodes down, most 8+2 packs have none. Each commit then looked up all its chunks, and waited for their packs' repair.
For 180 TB that is days.

The figures are from `test/two-down --pair --spindles --workload archives --scale 2`: twelve unequal hosts with 2 GB, and two sites of twelve nodes, all on four cores of a busy machine.
Each is one run, and is the slowest whole backup of the first night with two nodes dead. A healthy night takes 0.3 to 0.9 s. Every run then lost a third node, and all restores equalled their sources.

## The options

| | Slowest backup | Spindles read |
|---|---|---|
| 8+2, as it was | 6.1, 5.5, 6.8 s | 1.5 to 1.7 GB |
| 8+2, repairing a host's packs with no lookups | 7.2 s, and 15.4 beside other work | 1.8 and 3.1 GB |
| 8+2, with hosts at a site 80 ms away | 1.2, 1.2 s, but 5.4 and 5.0 until their own site lists them | |
| **8+3** | **0.43, 0.66 s**, after healthy nights of 0.50 to 0.75 | None |
| 8+3, a second after the dead nodes' rebuild has begun | 3.8, 3.6 s | 1.3 and 1.1 GB, by the rebuild |
| Six nodes, 4+2: before; now | 18.5; 20.0 s | 3.4; 2.8 GB |
| Seven nodes, 4+3, with 1.5 GB | 0.50 s | None |

**The lookups were not the cost.** Without them the night is no shorter, since it waits for the repair. They went anyway, because one weak pack cost a host a walk of all that it has.
The table now also keeps each pack's users in the order of hosts, which doubles those rows. A commit reads its host's packs or the weak ones, whichever are fewer, and has those repaired that are both.
If they are over twice the size of its base, they are mostly other jobs', and it walks its own tree as before.

**Sending hosts elsewhere only moves the wait.** Their own site must pass the same gate before it lists the snapshots, so the night ends no sooner. Each backup also pays the round trips.
`--elsewhere` plays this by naming the other site. No automatic hand-over was built.

**Beside the rebuild, the target of 1.5x is missed here.** No commit waits for it, but the site's nodes used 10.6 s of CPU in 3.6 s on the four cores, and the rebuild's first window is most of so small a store. It has not been measured with a machine for each node.

The commit "Compare Reed-Solomon and locally repairable codes" codes real bytes, and decodes them after every loss of up to four shards. The locally repairable codes never ran in a node.

| Code | Factor | Losses of two that leave a spare | Losses of three that it outlasts | Shards read to rebuild one |
|---|---|---|---|---|
| 8+2 | 1.25 | None | None | 8 |
| **8+3** | 1.375 | All | All | 8 |
| 9+3 | 1.33 | All | All | 9 |
| 8, 2 local, 1 global | 1.375 | 45% | 76% | 4.4 |
| 8, 2 local, 2 global | 1.5 | All | All, and 86% of four | 4.7 |

Rot in one page counts as a loss in those columns. In the same space, the locally repairable code does not solve the problem. The one that does takes 9% more and twelve nodes,
and a pack's health would depend on which shards it lacks, and not just on how many. 9+3 would save 3%, but every old pack would be written again.

## The choice

From seven nodes up, a pack keeps its data shards and gains a third parity shard. Up to eleven nodes, that lies on the node that was kept free for repairs: it is the first repair, done ahead.
The code's first two parity shards don't depend on the third, so an old pack moves over by one read and one new shard.

- **Six nodes stay at 4+2.** 3+3 would take a third more space. Their nights with two down are as slow as before.
- **Racks.** The data shards are still chosen so that two parity shards outlast a rack. Three racks get 4+3, at 1.75. 6+3 would cost 1.5, but all packs would be written again, and a filling site could not do without the third shard.
- **Room.** New packs get no third shard above 80% full, and old ones none above 75%. So neither an upgrade nor the turnover after it fills a site.
- **A site that shrinks** codes its packs anew. Just dropping the leaver's shards would leave gaps among the data shards, which every read would have to reconstruct.

## Moving over

At the pace of other moves, 2 GB moved in 11 s, and a night beside that took 3.0 s. At eight shard reads a second for each node, it took 26 s, and nights took 0.69 to 1.12 s.
So the rest is now four times as long while the site is busy, which has not been timed. Stores of ab4c962, 81cd221 and c806e23a all moved over, and restored with three nodes dead.

## What went wrong

- My first runs had one site. A lone site checks reused data for rot, which took 25 s a night and hid the rest.
- Where page sums are lost, the search for the right bytes left out one shard at a time. With a third parity shard it must leave out pairs. The test of rot found that.
- A write assumed that only one shard can be late.
