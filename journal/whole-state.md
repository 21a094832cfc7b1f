# A node proves that its state is whole

## The problem

We counted on Pebble to open either a prefix of its history or nothing. It takes a rotten record of its manifest for a torn end, forgets the later tables, and replays its last write-ahead log on top. The node then had the latest position and a hole in its rows. [As the leader, it freed live data](bugs/rotten-table-list-lets-gc-free-live-data.md).

## Options

- **Check Pebble's manifest ourselves.** That covers one file of one library. A manifest that is cut at the end of a record, or an older one, is valid and leaves the same hole. Not built.
- **Refuse a gap in the Raft log.** It costs nothing, and is in. It is not enough, since a later truncation removes the gap: with only this check, `TestADamagedFolderIsRefusedOrIsAnOldOne` fails.
- **Compare checksums with the others before voting.** A checksum needs an entry of the log, so a leader, so votes. A site that starts from a power cut would wait for itself. Not built.
- **A digest that each entry updates.** It is the sum of a 64-bit hash of each row, so an entry subtracts the old rows and adds the new. It is written in the entry's own batch. Whatever loses rows or brings old ones back, they no longer add up to it. We chose this, since it assumes nothing about how the files fail.

## The rules

1. `Open` reads the whole state, and compares it with the digest. A node that fails sets its folder aside and catches up as an empty one. So does one whose database Pebble refuses. A bad sector still stops the node, since that disk needs replacing.
2. A leader adds up the rows that it sends to a joining node, and withholds the last page if they are wrong. The copies on the disks are written only by a node that has passed rule 1.
3. A command that is `Irreversible` is proposed only once most voters have shown the proposer's digest. Those are a verdict, a drop, a release, and giving up the remains of a pack. This also catches a state that is whole but wrong, as after a fault of memory.

The digest is a key of the node's own, beside the log, and so needs no new format. It names its position. One that release 0.4 has left behind is therefore known to be stale, and is computed afresh.

## Cost

A start reads the whole state once, which is 3.5 GB at Halvard's size, and a received state is read once more. Each write of a row reads its old value, which is mostly in memory. An irreversible command takes two more round trips in the site.

## The other files

`TestNoDamageToOneKindOfANodesFilesLosesAnything` does the same four kinds of harm to each of the 28 kinds of file in a data folder and on a disk. It then restarts the site, lets that node lead, collects and restores. It found no loss.
The index and the map of the shards have no write-ahead log, so a rotten manifest only takes them back in time. A node whose `owner.json` is damaged refuses to start, and needs an empty data folder.

## What is left

The first start after an upgrade from 0.4 has no digest to compare with, and only the check for gaps. Rule 3 then still stops the drop, unless the voters that it asks run 0.4.
