# Work that follows the change, not the store

## The problem

Five things cost as much as the whole store, or a whole snapshot, when one pack or one node was at fault. All were found by reading, and then shown by a test.

| What | Why |
|---|---|
| Weighing read every pack's trailer and looked up every live chunk | 11 million seeks and 2.7 billion random lookups at Halvard, each time |
| A collection began again if any node stopped | Each mark lived on one node |
| Any condemnation voided every check at the gate | The log knew only *when* something was last disturbed |
| One weak pack made every commit walk its whole snapshot, and one lost pack had every snapshot audited | Nothing led from a pack to its users |
| With two of six nodes down, an unchanged snapshot was stored again | The gate's only remedy for a weak chunk was a copy |

## Weighing from the index

| Option | Verdict |
|---|---|
| Keep a copy of each trailer on flash | No seeks, but a third copy of all names, and finding duplicates still needs the lookups |
| Reference counts | Exact and incremental, but every commit and expiry writes a count for each chunk, and one wrong count frees live data |
| **Put each mark on nodes that hold its partition of the index, and read that in order** | No pack is read, no call is made, and all copies of a chunk lie side by side |

The index lacks only how a block's bytes divide among small chunks, and that a pack holds a chunk twice. Both follow well enough from the pack's totals. An error can only choose the wrong pack, since the
copy and the proof read the real trailer.

With 33 million chunks on three nodes, a collection with nothing to copy took 168 s and 999 s of CPU. It now takes 47 to 59 s and 214 to 262 s, of which weighing is 8 s. The rest is marking, which still reads every distinct manifest node.

## Marks that outlast a node

| Option | Verdict |
|---|---|
| Call the lost node's share live | No memory, but a sixth of every dead pack is then copied, and no pack is ever wholly dead |
| Write marks to disk | Survives a restart, not a node that stays away |
| **Two owners for each partition** | Twice the marks. With 2.7 billion chunks and 512 MiB a node, one collection keeps 32% of the garbage on three nodes, 10% on six and 1.1% on twelve. With one owner and 384 MiB it was 18%, 3.2% and 0.16%. |

Every worker also notes which snapshots are done. So there is one way to recover, for the same leader and for the next: take the sessions over, strike off the nodes that don't answer, and skip what is done.

The danger is a node that was left out for a while and then comes back with too few marks. Each order carries the list of lost workers, so any node whose work is relied on knows of the losses that this work depends on. Taking
over changes the tokens, which stops the old leader from adding to them.

## Renewing a proof

I began to put each proof's packs into the log entry, for the state machine to check. A large snapshot has a million. But the node that holds the proof can do that check itself, at a known position, and present the same
small claim as of then. The rule in the log did not change at all. Drops use the same trick.

## From a pack to its users

| Option | Verdict |
|---|---|
| Repair weak packs before any commit goes on | Fails just when it matters: a pack that can't be repaired |
| Walk all manifests for the lost names, without lookups | Still reads every manifest, from cold disks |
| A set of packs for each snapshot, inherited from its base | Must be rewritten for a million snapshots when collection moves a chunk |
| A short list of hosts in each pack's row | A full pack holds hundreds of small hosts, so most lists would overflow |
| **A row for each pack and host, which a drop hands on to the packs that its proof names** | One blind write for each pack that a commit's *new* chunks are in |

It must never name too few, so every case that it can't follow widens it: packs of the first release, a base from another host, the users of a lost pack. These never narrow again, and fall back to the old cost.
A read that misses a chunk for no known reason means that some invariant is broken, so that audit ignores the rows.

## Two of six nodes down

A 4+2 pack then has no spare, and a commit must survive one more loss. No design avoids writing a third more bytes to the four nodes that are left. But repair is about to recode those packs anyway, so the gate's copy was
pure waste, which a later collection had to remove. The gate now has the packs that it needs repaired first. For 200 MB the store went from 3,285 chunks to 6,570 before, and stays at 3,251 now.

Killing a third node in that test showed that the promise had been hollow in both builds: the packs had their spare, and some partitions of the index were on exactly those three nodes. With half the site down nobody
counts as gone, so that lasted. The index is now spread anew as soon as two nodes are down.

## Giving way to the night

A mixed night at a fifth of its size, on cold spindles and eight cores, with `gc` running at every site. Each node rested three times as long as it had worked, and the night took 1.74, 1.18 and 1.13 times as long as without. The rests came after
each order, so six nodes had copied 64 MiB each before the first of them paused. Now one node copies at a time while the site is busy, and the rests are five times as long. Six pairs of nights gave 0.97 to 1.28, and 1.08 over all.

## What the trash will free

`gc` gave the plain size of the chunks that only the trash named. They may compress tenfold, stay as the bases of patches, or lie in packs that are not worth emptying. Marks now tell the trash from the rest, and the figure comes
from choosing packs a second time, as if the trash were gone. The test for that showed `freed_bytes` to be wrong too: it said 8.9 MB where storing patches whole had taken back all but 1.0.

## A night in a larger store

Three nodes on eight cores, nights of 300,000 tiny chunks, and 5 GB of memory for all three, which leaves 1.2 GB of page cache for 5.3 GB of index. Each figure is the nodes' CPU, as a mean of ten nights. The machines drift by a tenth.

| | At 3 million | At 30 million | Ratio |
|---|---|---|---|
| ab4c962, with no limit on memory | 7.3 s | 10.7 s | 1.46 |
| Runs wait for the day to be merged (two machines) | 8.5 s, 7.1 s | 12.1 s, 9.8 s | 1.42, 1.39 |
| Filters are widened, not built anew | 6.6 s | 12.1 s | 1.85 |
| **Both** | 7.6 s | 8.4 s | **1.11** |

Neither helps alone. I had expected the first to be enough, but building a filter reads every run, and with 170 of them that rose from 8% to 21% of the night. A blocked Bloom filter can grow without its names: copy each block
four times, and take two more bits of the hash. It gets no more selective, but fills four times more slowly, and the day builds it properly.

This moves work, and does not remove it. Merging happens once no entry has come for 30 s, or at three times the runs in any case. Until then a lookup of an old name is dearer: a collection straight after 110 nights
without a pause took 120 to 147 s.

**For a while it was 1.6.** The same 110 nights took 7.6 s of CPU at 3 million and 12 s at 30 million, in three runs. The step came near the eightieth night, and two thirds of it was merging.
So I take it that the runs now reach their limit there, where they had stopped at 170. With 150 s of quiet before the last ten nights (`-day`), those took 9.4 s. Large batches of entries had made more runs, which 0967b53 mended.
After that the ratio was 1.10, and 1.15 on another machine for ten nights after a day.

Filters are not stored. In the first seconds after all three nodes had been killed, a night took 10 to 12 s in place of 1.5, with or without these changes, since every lookup read a cold disk until the filters were built. Storing them was not tried.

## What gained nothing that can be measured

In a night of small hosts, opening a snapshot of the state for each read and reading back log entries were 3% of the nodes' profile. Both are gone, but with everything else that has changed, the nights of 1,200 small hosts (4.5 s before, 4.6 s after) and of 300,000 small
files (1.75 s, 1.77 s) are as they were. In the latter the gate is a tenth of the nodes' work, about 37 ms a check and nearly all of it the comparison of manifests, and Raft is 6%.
