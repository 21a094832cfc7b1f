# Settling by pack

A site that rests on disks must come back from them with every confirmed write. A round used to count the nodes that had failed to empty their flash, and refused above two.
That was wrong both ways. A node with no working disk [reported success](bugs/shards-only-on-flash-counted-as-on-disks.md), and three full disks [stopped a site](bugs/three-full-disks-stop-a-large-site.md) whose packs have three parity shards.

## Options

These were weighed by reading. Only the last was built, so there are no numbers for the others.

| Option | Why not |
|---|---|
| Make `Destage` truthful, and keep the count | Three missing disks would stop a site of twelve. |
| Refuse a position while any pack is short on the disks | An unfinished upload on disks that are all full would stop the deletes that make room. |
| Let the copies always advance, and check a write's own packs after its entry | The refused write is then in the copies. A PUT that replaces a confirmed object, or a seal that replaces journal entries, would bring back a state that names lost packs. |
| Check every write's packs before its entry | Safe and simple, but every PUT would wait for two rounds of seeks, and callers would no longer share them. |
| Refuse a position while a pack **in use** is short, and check ahead only when a node says that it is stuck | Chosen. |

The pack table already knows which packs the gate has let anything use, and a drop hands that on to the replacements. So one check in the round covers commits, objects, seals, copies from other sites, salvage and collection.
A healthy site pays nothing: a node is asked for its shards only after its move has failed.

## What it rests on

- The round judges the very state that it saves. In a later one, repair may have moved the shards.
- A node that gives no answer has no shard on disks. But a pack that can't be read at all refuses nothing, or three nodes down would stop all hosts.
  A drop is stricter, since nobody waits for it: it needs each replacement's shards on the disks of nodes that answer.
- A node of 0.6 can't name its shards. If its move fails, the old count applies.
- The leader gives stuck shards to free nodes, or codes the pack more narrowly on those that take shards. Two nodes with room are enough.

## What it costs

- The copies may name an unused pack that the disks lack. If all data folders are lost just then, the site reports that pack as lost, though nothing needs it.
- If the disks of nearly all nodes stop within a second before a commit, its entry holds up all changes until two nodes take shards again. `status` says so.

## In the simulation

The world `stranded` makes the disks of two to all of 5 to 12 nodes read-only, missing or full under load, and then loses every data folder.
With the code of 0.6, 5 of 79 seeds failed. Seeds 33 and 78 lost a backup that was confirmed during the fault, and seed 20 lost older ones to a collection's drop. With this design, none of 70 did.

At first four of 23 seeds failed here too, on snapshots that the site had listed, but not confirmed, while its disks refused every change. A site must go on listing then, so the drill now ignores listings from during this fault.
