# What seems lost may only be away

## The problem

With `shards/` moved aside on three nodes of six, the first release declared every pack lost within 3 s and deleted the shards that were left.
Putting the folders back then restored nothing. A sector that returned EIO had the opposite fault: it never counted as damage, so it was never healed.

## Telling a missing disk from a new one

An unmounted disk and a new one are both an empty folder. The options were:

| | Against it |
|---|---|
| Always take an empty folder as new | It fills the root file system, and hides those shards when the disk is mounted again. |
| Never, without a command | The usual line must bring a node back on an empty disk. |
| **Take it if its mount is still there, and no pack needs the old disk** | One folder that was emptied by mistake is used. That costs a rebuild, and nothing else. |

A folder that is absent is never made again. The label that says whose a disk is is a folder, since a file can be overwritten along with the volumes.
Volumes lie under the site's lineage, so a site that forms afresh can't take the old ones for orphans.

## When to stop and ask

I first meant to halt on a share of the packs. But in a small store one rotten pack is a large share, and should simply be fetched again, while in a large
one three unmounted disks of a hundred are a small share, and terabytes. So the cause decides. Repair gives up nothing while a disk is away, or a pack's holder has
come back empty. Rot halts it only beyond 64 GiB. The table hears of a missing disk before the nodes' reports do, so giving up asks the nodes afresh.

A failed read of a sector now counts as a rotten page. That is safe only because giving up is reversible, and because a disk that fails every read counts as away.

## Taking things back

One command, `Claim`, lets a node say that it has a shard that the table has written off. It serves for a disk that returns, and for a node that has
lost its flash and so its identity. A shard that was marked bad is read before it is claimed.

Until a new node has checked its disks, no read may call a pack of its earlier identity lost. A restore failed in that fifth of a second before I saw this.
A node whose only disk has gone gets the same minute as one that is down. Without it, a site of six began to code everything as 3+2 while the disk was being swapped.

A pack that is given up keeps its row and its shards. When enough return, its chunks are stored again. Entering the old row again would copy nothing, but a
pack of patches names its bases' packs by number, and those may have been collected meanwhile. The halt keeps large losses from coming this way.

## Resting

Dropped shards rest for a day, and an audit that misses chunks stores them again. An operator who runs `gc` and then `du` expects the space, and a full site
needs it. So `gc` ends all rest, and rest never takes over a twentieth of the data or a quarter of the free space. The price is that a mistake made by a
collection that an operator asked for is not covered. The proof that each drop carries must catch those.

## Racks

A pack can spare two shards, so it outlasts a rack only if no rack has three. Twelve nodes in three racks must then use 4+2 and not 8+2, at a fifth more disk.
Spreading 8+2 as well as it goes would be cheaper, and would lose most packs with any rack. Someone who names racks wants to outlast one, so the code narrows.

The shards were not enough. Five voters chosen by name can be three in one rack, and three copies of an index partition can all be. Both now spread too. From nine
nodes many packs outlast three nodes, so there are seven voters and four copies of the index, which is a third more flash for it.

## What is left

After a crash the index reads the last packs' trailers again. If one of those is beyond parity and repair is halted, lookups wait until the disks return or
an operator gives them up. Skipping the pack would let the index say "absent" of chunks that are only away.
