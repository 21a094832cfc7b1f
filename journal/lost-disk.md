# A lost disk stops no commit

## The problem

A node that loses a disk records its shards as bad, in entries that follow each other without a gap. Each moved the pack table's `Disturbed`, and the log refused every claim that was older than that.
The gate renewed the claim, then waited 0.5 s for that same node's review, and so was always overtaken again. With 111,000 shards, a backup of 0.05 s took 12.2 and 12.5 s, which was the whole burst. One of Halvard's disks has 5.5 million shards, or ten minutes.

## Options

| Option | Evidence | |
|---|---|---|
| Pace the bad shards | The backup took 41 s, since the burst lasted longer | Only with the rule below |
| Leave `Disturbed` alone while the pack keeps a spare in the table | 1.2 s in a prototype. But the log does not know which nodes are down, so it would confirm a backup that has no spare | Unsafe |
| Only renew the claim after the review | Not enough. The next entry of bad shards is in the log before the claim is | Kept, since it shortens the race with condemnations |
| Have the log check the claim's packs itself | Not built. The applier would read every pack of the host | |
| **The claim names the nodes on which it does not rely** | Below | Chosen |

## The rule

The gate makes a claim after the review, from one view of the state. All of the snapshot must have a spare on the nodes that vouched, and `Claim.Without` names the others. The table keeps the position of each node's last bad shard,
and the log ignores those of the named nodes. An empty list is the earlier rule, so old entries apply as they did. A node that answers its reviews and keeps finding bad shards is left out too, if the snapshot can do without it.

Three more things would each have broken the limit of 3 s:

- A commit that needed a slow node asked all nodes again and waited for all, for up to two minutes. It now asks only those that have not answered, and only until it has enough.
- Only the last node to answer could be passed over, so two lost disks stopped everything. Now any minority can.
- Each review waited 0.5 s for the busy node. That node now refuses at once.

A bucket's seal also proves its restore points, and relied on its own older claim being refused first. With `Without` that was no longer so. `Claim.Cover` keeps only the nodes that both can do without.

## Measured

`test/scale`, built with two chunks a pack, filled six nodes with 62,000 packs. One node's disk was then swapped for an empty folder, while a host backed up one small file again and again.
This is one run on an overloaded machine, with the bad shards paced as bulk work.

| Backups | Count | Median, s | Longest, s |
|---|---|---|---|
| Before the loss | 12 | 0.07 | 0.10 |
| In the 21 s in which the node recorded 64,000 bad shards | 54 | 0.19 | 0.62 |

None failed. No step of a commit waits for the burst to end, so a larger disk should only make it last longer. We did not run one.

## What remains

A snapshot that has no spare without the node waits until the node has recorded all its bad shards. That takes another node down at a site of up to six, and two at a larger one.
A drop's proof is still refused by any bad shard, so collection waits. Until format 6 is on, claims name no nodes.

## Tests

`TestBadShardsOvertakeOnlyTheClaimsThatRelyOnTheirNode` marks a shard while each claim is on its way. The simulation's world `bad-shards` does so at random.
It finds the mutations `deaf-claim` and `hidden-reliance`, each with a second of processor time.
