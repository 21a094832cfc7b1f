# A benchmark of four writing sites

## The problem

A site that returns with twelve nights had never been run at Halvard's counts. `test/scale` had one writing site and one that only received.
Throw-away experiments on release 0.5 had found that an ordinary night scales, and that the walls come with a backlog and with age. Nobody could repeat them, or tell whether a change had helped.

`scale fill` and `scale measure` now do. [The manual](../docs/dev/scale.md#four-writing-sites) says how. Nothing in the product was made faster.

## Decisions

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Where do the hosts run? | In one process, which dials from inside each site's namespace | A process for each site, driven through a pipe, as in the experiments. Timing a snapshot from one site to another then needs a protocol |
| How do the sites keep in step? | That process counts the nights, in a file of the kit | Notes in the store, as on many machines. They can't cross a cut |
| What is a segment? | 32 chunks, which never travel with their offer | Cutting by bytes, as before. A whole tiny upload was one segment, and in the experiments that hid five sixths of the calls |
| How does a catalog age? | Real elections: a miniature's leader resigns on a signal. 2,000 took 15 s | Opening many logs at one election, as in the experiments. A setting would then change what an entry does, and a node that restarts without it could diverge |
| How long does a backlog last? | The product's own caps on the far site's links, set so that an ordinary night's data takes all night | Slowing the links. Records have their real size, and would crawl as Halvard's never do |
| How are copies timed? | A sample is polled for at the next site | Counters inside the nodes, which each commit under comparison would need |
| How are leader changes counted? | From the nodes' logs | Polling `status`, which misses short terms |

Only the chosen column was built here. With the caps, the small mesh below caught up in 11 days, where about 9 are computed for Halvard.

## What went wrong

**The first run found a wall that does not exist.** For six days after their backlog had come, the healthy sites' collections freed almost nothing, and deferred 198 MB.
What a transfer has stored is protected for a day, in steps of a twenty-fourth. The fill runs with real days, so its step ended an hour later, which was 167 short days. Short days now begin with `gc`, which ends the protection. The same sites then shrank from 551,000 chunks to 421,000 within two days.
My figure for "collects again" had not shown this, since 64 KB had been freed. So there is also `lean_days`, the time until a site is back at 1.25 times its live chunks.

**I had the fifth site join after the elections,** and it listed nothing in five minutes. That is a real wall (below), but it hides all others, so the elections now come last.

## A small mesh

These are from the commit that added the benchmark, which replicates and collects as release 0.5 does. The mesh had 400 hosts that keep 16 snapshots, at `--speed 4000`: a night of 8 s, and a day of 22.
It ran on eight shared cores of a machine whose load was 90 to 160. So trust the days and the ratios before the seconds. The two runs of the return differ by that `gc`, and by the load. All sampled restores were equal, and no backup failed.

| | First run | Second run | Target |
|---|---|---|---|
| The healthy sites; the far site collect again, days | 5.9; 11.9 | 6.1; 10.8 | 1 |
| Most chunks stored over live, at the healthy sites; the far site | Void | 1.86; 1.82 | |
| All have caught up; are lean again, days | 11.9 | 11.1; 12 | |
| Commit p99 at the far site, ordinary; on its return, s | 0.39; 2.6 | 1.0; 8.5 | 2x |
| The same elsewhere | 0.36; 1.5 | 1.6; 5.9 | 2x |
| A fresh copy's p99, likewise | 0.87; 3.4 | 3.1; 9.6 | 1.5x |
| The far site begins on tonight's snapshots, s | 15 | 19 | 30 |
| A leader's CPU for a night, before; after 2,000 elections, s | 5.1; 31.8 | | 1.1x |

The last acts ran once after those elections, and once on the mesh as it was filled:

| | Without elections | After 2,000 |
|---|---|---|
| Snapshots freed a second, of 2,400 | 266 | 163 |
| The fifth site has the catalog, s | 3.9 | 63 |
| Its new leader fetches again, with 4,200 pending, s | 4.9 | **Over 122** |
| It lists all 4,000, s | 20 | **It listed none in 306** |

The experiments had not joined a site to an aged mesh. The nodes were busy throughout, with 1,462 s of CPU against 109. I have not looked for the cause.

## How this is easier than Halvard

- **A night is small.** A host changes 32 chunks, against 4,166. So a snapshot is one or two segments, against 130, and a site holds millions of chunks, against 2.7 billion.
- Most filled nights have no change, so a mark follows few references.
- All data is in memory. Nothing waits for a spindle or an `fsync`.
- A site has three nodes, against twelve. There are no deltas, buckets, virtual machines or hosts that move between sites.
- No disk or node fails, apart from the one leader. No other traffic shares the links, and the three near sites' links are never full.
- The far site's own backups are the only backlog at the others. The store is minutes old.

It is harder in other ways:

- Nights come hundreds of times as fast, but elections, leases and timeouts keep their real length. A wall in seconds meets far more backups than it would at Halvard, and a collection can last most of a day.
- All nodes and hosts share one machine's cores.
- Manifests keep their real size, so they are most of what the caps count. **A design that fetches manifests ahead of data will gain much less here than at Halvard,** where they are a tiny share. Judge it with `--capped=false` too, or let it pass the caps.

The benchmark does not time single entries of the log, or give the memory for each pending snapshot apart from a node's peak.
