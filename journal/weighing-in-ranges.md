# Weighing in ranges, and no cap on a collection

## The problem

Each node kept a tally for every pack, 37 bytes each, and the leader added up all nodes' tallies. A node's memory bounded that to 7.3 million packs for one reading of the index.
So Halvard's 12 million packs took two passes, and ten times as many took 17, with 408 GB of tallies through the leader. Those figures are computed.
The leader also kept about 130 bytes for each candidate, and so chose at most 524,288, which is about one night's need.

## Options

| Option | Verdict |
|---|---|
| Each node tallies all packs, and sends each range of tallies to its owner | Spares the leader, but still takes 4.4 GB a node at ten times, or 17 passes |
| Add up in a bounded cache, and send what falls out | The index is in the order of hashes, so a pack's entries at one node (19 of 225 on twelve nodes) are spread over the whole scan. Nothing would be added up |
| **Send each entry to the node that has its pack's range** | About 10 bytes an entry cross the site's network: 2.3 GB a node at Halvard. A node holds tallies only for its own range |

I built only the last. The old way stays for sites that do not have format 6 on, whose nodes may be older, and a test demands that both find the same.

Three things had relied on the leader seeing every pack in order:

- **How empty a pack must be** depends on all others. Each node now sends the garbage at 129 levels of emptiness, the leader finds the level at which enough goes, and only packs at or above it are sent. Small packs to merge and condemned ones are always sent.
- **Patches claim their bases,** which may be in another range. The claims travel in the same parcels, in a step of their own.
- **What the trash holds back** needed a second chooser. It now comes from a second census, and is interpolated within one level.

A call may be delivered twice, and a doubled parcel would double a tally. So parcels have numbers, and each node scans once for a weighing. A wrong tally could only choose the wrong packs: verdicts come from the marks.

A candidate takes 24 bytes, where I had aimed at 16. The sweep reads its queue 262,144 packs at a time, the newest first, so that patches go before their bases. It keeps a host's chunks together only within a page.

## Figures

| Computed | Halvard, before | After | Ten times, before | After |
|---|---|---|---|---|
| Passes over the index | 2 | 1 | 17 | 1 |
| Tallies at a node | 270 MB | 37 MB | 270 MB | 40 MB |
| Through the leader | 5 GB | 13 MB | 408 GB | 130 MB |
| Packs that one collection empties | 524,288 | Any | 524,288 | Any |

`BenchmarkWeighing` has 900,000 entries in 4,000 packs, on six nodes in one process. In one run on a loaded machine, ranges took 339 ns an entry and the old way 256.
So a store that needed only one pass weighs about a third slower. The gain is in memory, and from the second pass on.

[At 12 million packs](aged-store.md#where-the-time-went) it took one pass and 137 s, against 701 s on other machines before. The leader still reads every pack's key once to cut the ranges, which took 28 s of that, and each node decodes its own rows three times.
