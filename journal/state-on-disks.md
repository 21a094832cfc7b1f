# The site's state on its disks

## The problem

With every data folder gone, all shards were intact and nothing could be restored. The pack table and the catalog were only in `consensus/`. A model that wrote none of the code found this by doing it.

Reading the code showed a second half. A node with flash confirmed a shard from flash, and moved it to a disk up to a minute later. So records on the disks would not have been enough for the newest backups.

## Options

The first three were judged on paper, and not built.

| Option | Why not, or why |
|---|---|
| Each snapshot's record as a chunk in its packs | The record gets its ID in the commit, after the packs are sealed, so it needs a pack of its own. Frees, holds and locks each need one too, and rules for collecting those. Finding them reads 12 million trailers. |
| The catalog's signed records on the disks, and the pack table from the shards' headers | Packs that were dropped come back. The running time that ends locks, the buckets' journals and every later kind of state each need a way of their own. |
| The Raft log on the disks | Every entry would wait for a spindle, and a reader would need every release's commands. |
| **The rows of the state: a base, and then what each entry changed** | One rule covers all state. Snapshot locks were added on the same day, and came back with no further code. |

A site that goes on from such a copy is one that was rolled back by a moment, which the code already handled. The copy is used only where the site would otherwise form empty.
Seeding each empty node from its own copy would have been simpler, but a cold start tolerates only one old log.

## What waits

A *round* moves all shards from flash, and then has three nodes append their changes. The leader runs one at a time for all who wait, and then rests for as long as it took, up to 250 ms.
The other nodes append two seconds later. The two steps are in turn so that no copy names a shard that only flash had: such a site would ask its operator to accept a loss.

Commits, operators' commands, lists and the deletion of shards wait for a round. So does a received snapshot before it is listed. Writes to buckets don't, since a round takes many times as long as a small PUT.

## The cost

Four sites of six nodes on 32 cores, with `meshvault-lab night --spindles shards --idle 4s --settle 6s --seed 41`, three runs of each in turn.
"After" is the commit "Lose every data folder of a site in tests, the drill and the simulation". Lists did not wait yet, and small copies were rewritten more often. The final code was not timed.

| | Before | After |
|---|---|---|
| 1,200 small hosts at once: restorable everywhere, s | 6.12 (5.58–6.82) | 6.81 (6.69–7.40) |
| Nodes' CPU, s | 110 (104–112) | 118 (116–122) |
| Writes and flushes of one spindle | 4 | 149 (144–158) |
| Work of the busiest spindle, s | 0.52 | 1.93 (1.80–2.21) |
| `mixed --scale 0.3`: restorable everywhere, s | 2.41 (2.32–2.48) | 2.34 (2.28–2.75) |
| Writes and flushes of one spindle | 12 | 49 |
| Work of the busiest spindle, s | 0.32 | 0.82 (0.72–0.86) |

Before, the small hosts' shards were still on flash when the count ended. A site's 1,200 commits and listings now cost each spindle an eighth of an operation apiece. That is not nothing: such a burst takes about a tenth longer.
By arithmetic, 12,000 snapshots that share no round cost a spindle at most seven operations each, or 11 minutes in a night.

`BenchmarkPackTable` gives 180 bytes and 3.2 µs for a pack of ten shards. So the table of 12 million is a base of 2.2 GB, which takes a busy core 38 s. That size was not run.
A site of 19,900 packs had copies of 3.0 to 3.5 MB.

## What went wrong

- **Settling before a listing seemed enough.** The record and the chunks are then on the disks, and the site lists the snapshot again by itself. But 3 of 120 seeds asked in the moment before it had. So a list now waits too, unless the catalog is unchanged.
- **A backup can be listed twice.** In 1 of those seeds, a commit's record reached another site, its own site lost it before confirming, and the host's retry committed again.
  Holding records back until they are settled would prevent that. It would also keep backups from leaving a site whose disks are slow, so at first the checker allowed it. Records now [wait for a bounded time](bugs/lost-data-folders-save-a-backup-twice.md).
- **New IDs for all nodes.** An empty data folder is a new member, which claims its shards through the log. With 19,900 packs on six nodes and four busy cores that took 34 s, which is over nine hours for 120 million shards.
  Nodes now take their IDs back from the copy. The table was then whole within 5 s, and the site healthy after 30 s, once the index was made again.
- **One surviving disk of four** brought back a table of lost packs, and the site never became healthy by itself, where it used to fetch everything. A copy is now passed over if most disks are gone.
- **One old data folder outvoted every copy.** A node was down, and the other two lost their data folders. `status` advised `node recover`, which dropped a confirmed backup and two locks, and the nodes then deleted the later copies. Old data folders that returned did the same unasked.
  A model that wrote none of the code found both. A cold start now waits if a copy is later than the best log, and has that log's epoch in its history. It could set the folders aside by itself, but the right ones may only be unmounted, and those have the last writes to buckets.
  A node reads all of a copy only if its last stamp is later than the node's log, so an ordinary start reads only the ends of each file.
- **A floor of 2 MiB** before a rewrite made an emptied toy store keep more than a twentieth of its size. The floor is now 64 KiB, and a busy site rewrites at most every ten seconds.

## Evidence

`--world flash` finds each of six planted bugs: `unsettled-commit`, `unsettled-command`, `unsettled-list`, `left-on-flash`, `unsynced-copy` and `any-copy`.
No seed of 30 noticed shards that were deleted before their position was settled, probably because dropped shards rest for a while. `TestNoShardGoesWhileTheCopiesNameIt` covers that rule.

## Details that the manual leaves out

- A backup waits for its shards and three copies of the state to reach the disks.
- After a node starts, it needs about 3 s for each million packs to begin its copy. Backups wait for that for 5 s at most, and the copy covers them once it is written.
