# Refilling the index from a surviving copy

## The problem

When a node goes, every other takes on some of its partitions. Each then read every pack's trailer, and kept about a fortieth of it. At 12 million packs on twelve nodes that is 132 million reads.
They also counted as reads that someone waits for, so they went ahead of repair. On spindles at a quarter of their speed, one rebuild of 421 MB read 26 GB, where its shards need 3.4.

## The rule

A node asks one that has a partition whole for its entries, in pages of 1 MiB. It reads trailers only while no node will give them, and asks again after each step of 256 packs.
A node with an empty index starts at the table's last pack, and fills in the same way.

A copy must not make "absent" wrong:

| Hazard | What prevents it |
|---|---|
| The source is itself filling, is behind, or has passed over a pack | It refuses, by the test that collection's scan uses. It checks for each page, so it keeps no state |
| The source has purged a dropped pack, whose chunks are in one that the receiver has yet to index | The receiver first indexes as far as the source had |
| The source's index comes from another history of the pack table | The receiver compares the source's last pack with its own table |
| The receiver gives the partition up and takes it on again meanwhile | Any change of its partitions voids the copy |

"Present" is as safe as it was, since an entry counts only if the pack table agrees. Nothing that is stored has changed, so an old index opens as it is.

## Options

Only the last was built.

- **One node reads each trailer and sends the entries round.** That is still 12 million reads.
- **Send the database's files.** They mix partitions, and the receiver's filters need every name anyway.
- **Pages of entries.** A node's share crosses the LAN once, from flash.

## Results

With that change and those to [repair](rebuild-on-spindles.md), a rebuild of 446 MB read 3.3 GB. `TestALostNodesIndexIsCopiedWithoutReadingATrailer` counts no trailer, and another test restarts the source and the receiver in mid-copy.
The mutation `incomplete-copy` lets a node copy from one that is still filling. With `--world storage --nodes 6`, one of the first five seeds lost data by it. Each of the table's other three rows has a test in `index/copy_test.go`. Without its safeguard, each finds a partition that counts as whole and lacks a chunk.

## A wrong guess

I took an empty index to mean a new disk. But an index was first saved after ten minutes, so a young site's power cut emptied all of them, and left no partition whole. A node now saves its index when it first takes on partitions.

A node that was down, and still has its index, reads the trailers of the packs that it missed, as before.
