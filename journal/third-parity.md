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
That row named the other site by hand. Hosts [now go there by themselves](#where-packs-still-have-no-spare).

**Beside the rebuild, the target of 1.5x is missed here.** No commit waits for it, but the site's nodes used 10.6 s of CPU in 3.6 s on the four cores, and the rebuild's first window is most of so small a store. After [the later changes](beside-a-rebuild.md) it took 2.6 s, against 0.65 to 1.0. It has not been measured with a machine for each node.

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

- **Six nodes stay at 4+2.** 3+3 would take a third more space. With two down, their hosts go elsewhere.
- **Racks.** The data shards are still chosen so that two parity shards outlast a rack. Three racks get 4+3, at 1.75. 6+3 would cost 1.5, but all packs would be written again, and a filling site could not do without the third shard.
- **Room.** New packs get no third shard above 80% full, and old ones none above 75%. So neither an upgrade nor the turnover after it fills a site.
- **A site that shrinks** codes its packs anew. Just dropping the leaver's shards would leave gaps among the data shards, which every read would have to reconstruct.

## Moving over

At the pace of other moves, 2 GB moved in 11 s, and a night beside that took 3.0 s. At eight shard reads a second for each node, it took 26 s, and nights took 0.69 to 1.12 s.
So the rest is now four times as long while the site is busy. The move then took 21 s and nights 0.85 to 0.96 s, so that gained nothing that shows. Later nights of the same run, with two nodes down, took 0.53 to 0.73 s. Stores of ab4c962, 81cd221 and c806e23a all moved over, and restored with three nodes dead.

## Where packs still have no spare

Until its commit, a host's changes are saved nowhere. So a site now says at the start of a backup that the commit would wait for repairs, and the host tries it last.
With `--nodes 6 --scale 1 --wait 3s`, one run each:

| | Slowest backup of a healthy night | With two down | Listed at both sites |
|---|---|---|---|
| Hosts stay (`--stay`) | 0.33, 0.43 s | 10.1 s | 10.3 s |
| Hosts go to a site 80 ms away | 0.60, 0.61 s | 1.43 s | 10.1 s |

- It is a hint in the reply, and no refusal. So a host with one site loses nothing, and a host that finds no better site comes back.
- Another site must offer as new a base. Otherwise the host might send all that it has across a slow link.
- Up to 64 MiB of weak packs are repaired in line, which is quicker than the journey. The simulation's stores are smaller, so it does not cover the hand-over.
- The home site still lists the snapshot only once it has a spare, since other sites count on what is listed.

My first run had no `--wait`, and took 12.1 s. Most likely its backups began before the site had missed the nodes. A second, of half the size, did go elsewhere in 3.2 s, since a site gives a node 2 s to come back.

## What went wrong

- My first runs had one site. A lone site checks reused data for rot, which took 25 s a night and hid the rest.
- Where page sums are lost, the search for the right bytes left out one shard at a time. With a third parity shard it must leave out pairs. The test of rot found that.
- A write assumed that only one shard can be late.
