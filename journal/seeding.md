# Shipping disks

## The problem

180 TB need three weeks of the farthest site's links, and a backlog of 40 TB five days. A courier needs two.

## The options

| Option | Verdict |
|---|---|
| Copy the nodes' shards | It ships parity and garbage, fits only a site of the same shape, and can't leave out what the other site has |
| A site that lives on the disks, with catalog and listings | A second way into the catalog, which would have to get rebuilding, retirement and rollback right all over again |
| **Only chunks, written and read by a command** | The site needs one new call, for the key. An import is a host's upload, and the gate lists a snapshot as it always does |

These are arguments, and only the last was built. A disk that holds only chunks can do no harm, so order, repeats and damage need no rules.
The price is that the receiving site must hear of the snapshots over its link, at a few hundred bytes each.

## Resuming

An export must know which of billions of names are on the disks already. State in the host's cache could disagree with the disks, and plain names on a
disk would let a thief confirm a guess. So each volume has its packs' sealed trailers again in a file of their own, about a two-thousandth of its size, and a later export
reads those into a scratch database. A volume counts only once the label does, so a stop costs each disk at most one.

## What has not been measured

The tests ship tens of megabytes. The rate onto real disks, and the scratch database at billions of names, have not been timed.
