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

## 12,000 hosts

Each figure is from one run of 53555b6a, on a quiet machine of 32 cores. That commit replicates and collects as release 0.5 does.
**The mesh had 144,000 snapshots before the cut, and 312,000 on the night of the return. The 660,000 have not been run,** since I had the machine for 23 minutes.

```sh
scale fill --kit filled --changing 4 --within 6m          # 12 nights, 5.3 million chunks a site, 14 GB
scale measure --speed 720 --from filled --kit a --acts night,cut
scale measure --speed 720 --kit a --acts return --days 1
scale measure --speed 720 --from filled --kit j --acts join
```

The fill took 368 s. Its first two nights took a minute each, the others with changes 33 s, and those without 22 s. **So the whole fill would take about 24 minutes, where I had aimed at 15.** The nodes take 44 ms of CPU for a snapshot with no change, and the program itself 8% of all.

A night was held to 45 s, and a day to 120. The nodes were restarted between the cut and the return.

| | Ordinary night | Night of the return | Target |
|---|---|---|---|
| 12,000 backups, s | 45.5 | 111 | |
| Commit p50; p99 at the far site, s | 0.07; 0.80 | 0.87; **32.6** (41x) | 2x |
| The same elsewhere | 0.08; 1.17 | 0.56; **23.3** (20x) | 2x |
| A fresh copy's p50; p99, s | 0.29; 1.9 | 46.6; **93** (49x) | 1.5x |
| The far site begins on tonight's snapshots, s | | **220** | 30 |
| `status`; `usage`, s | 0.04; 0.16 | 0.17; 0.24 | 1 |
| `report`; `/metrics`; the overview, s | 1.01; 0.17; 0.97 | **6.8; 6.6; 11** | 1 |
| Leader changes: all; at the far site | 0 | 4; 1 | |
| The largest node's memory, with a cache of 256 MiB, GB | 1.3 | 1.9 | 2 and the cache |
| A collection at the first site, s | 30 | 101 to 125, and it freed nothing | |

No site had freed anything when the run ended, 279 s after the return. No backup failed, and the sampled restores were equal after the fill, the night, the cut and the return.
These figures agree with the experiments on eight cores, which had 40 s, 13 to 18 s, 97 s and 242 s. **So four times the cores did not move these walls.** The nodes kept 23 cores busy on the ordinary night and 24 on the return's, so part of the delay may be the shared machine's. A lower speed has not been tried.

The fifth site had the catalog of 144,000 after 70 s. Its leader was killed, and the next was elected in 0.4 s but **fetched nothing until 45 s,** against a target of 5. In proportion that is 3.5 minutes for 660,000.
I stopped that run before the site had everything, and so before its restores. The acts `expire` and `elections`, and the days after the return, have run only on the small mesh.

## A small mesh

This mesh had 400 hosts that keep 16 snapshots, at `--speed 4000`: a night of 8 s, and a day of 22.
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

## The walls, worst first

| | Wall | Evidence | Would a real site meet it? |
|---|---|---|---|
| 1 | A backlog stops collection | 6 days at the healthy sites and 11 at the far one, with 1.8 times the live chunks stored | Yes. It lasts as long as the backlog, which the links decide |
| 2 | A site's return stalls all sites | Commits of 23 to 33 s, copies of 93 s, four elections, and 220 s before tonight's snapshots | Yes, for minutes, since the records come at their real rate. Far fewer backups would meet it |
| 3 | Elections age the catalog | A night costs the leader 6.2 times as much, and a new site listed nothing in five minutes | Yes, after about five years |
| 4 | A new leader reads the whole backlog first | 45 s for 144,000 | Yes, at each election during a backlog |
| 5 | A mass expiry is freed slowly | 163 to 266 a second, against 2,000, on the loaded machine | Yes. 144,000 would take about ten minutes |
| 6 | Pages are slow during a return | 7 to 11 s. Even on a tiny mesh, `report` and the overview take about 1 s | Yes, while wall 2 lasts |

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
