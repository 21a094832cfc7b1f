# Where the time of the real night goes

This is release 0.5 (0cc2512b) in [the real night](../docs/dev/real-night.md), before any work on its speed. [Tonight's share](tonights-share.md) has since removed the first obstacle. Each column is one run at seed 1, unless it says otherwise. Every run restored 240 snapshots, and all equalled their sources.

**The size.** The largest that one machine runs has Halvard's four sites and its hours, a thousandth of its WAN bytes and link rates, a hundredth of its hosts and half of its nodes.
It has a 25,000th of its edits, and three nights of history where Halvard has a year. So it says nothing of what grows with the store or with the count of hosts.

| | Virtual time, beside other traffic | Virtual time, alone | Real processes, beside eight CUBIC flows | Real processes, alone |
|---|---|---|---|---|
| Options | None | `--alone` | `--real 10m --scale 0.5 --cubic 8` | `--real 6m --seed 2`, the median of three |
| **The night** | **14.28 h** | **4.48 h** | **1,635 s** | **179.8 s** (179.1–180.3) |
| **The limit** | 8.64 h | 4.32 h | 591 s | 173.9 s |
| Over the limit | **1.65** | 1.04 | **2.77** | 1.03 |
| WAN bytes; what `zstd --patch-from` needs | 5.18; 4.98 GB | 5.18; 4.98 GB | 2.70; 2.49 GB | 5.25 GB |
| *When half, 90% and the last of the hosts had* | *hours* | *hours* | *seconds* | *seconds* |
| started | 1.48, 2.67, 2.98 | 1.48, 2.67, 2.98 | 98, 178, 198 | 59, 107, 119 |
| committed | 1.58, 2.80, 3.74 | 1.58, 2.80, 3.74 | 112, 190, 250 | 62, 112, 132 |
| a copy off site | 1.58, 2.81, 3.74 | 1.58, 2.81, 3.74 | 114, 191, 251 | 63, 113, 132 |
| a copy everywhere | 1.87, 5.23, **14.28** | 1.64, 2.91, 4.48 | 159, 666, **1,635** | 71, 119, 180 |
| When Hamburg, Newark, Santos and Singapore had all | 3.74, 3.74, 3.74, 14.28 | 3.74, 3.74, 3.74, 4.48 | 251, 251, 283, 1,635 | Singapore last |
| *Requests, p50 and p99* | | | | |
| A backup that has no limit | 0.1, 0.7 s | 0.1, 0.7 s | All had one | 0.2, 1.3 s |
| One that has | 451 s, 2.02 h | 451 s, 2.02 h | 5.7, 78 s | 5.2, 81 s |
| From commit to off site | 22, 300 s † | 22, 238 s † | 1.2, 7.7 s | 0.3, 2.0 s |
| From commit to everywhere | 170 s, **10.3 h** | 81 s, 1.33 h | 12 s, **1,266 s** | 4.5, 95 s |
| *Up to the 90%, Singapore's links were* | | | | |
| receiving | 82% | 95% | 39% | 96% |
| giving way to other traffic | 17% | 0 | 60% | 0 |
| idle with copies due; waiting for hosts | 0; 0 | 2%; 3% | 0; 0 | 1%; 3% |
| *The other three sites' links were* | | | | |
| receiving | 22–45% | 31–73% | 12–24% | 36–72% |
| idle with copies due | 6% | 8–12% | 7–15% | 11–17% |
| waiting for hosts | 49–72% | 19–57% | 61–79% | 12–49% |
| *Meanwhile* a node computed, of one core | Takes no time | Takes no time | 2–3% | 10–14% |
| A spindle worked | 0.1% | 0.1–0.2% | 3% | 8–15% |
| Hosts waited to start; backed up; waited for copies | 68%; 5%; 27% | 90%; 6%; 4% | 43%; 4%; 53% | 85%; 6%; 9% |
| *From the last host's commit on,* Singapore's links received; gave way | 51%; 49% | 100%; 0 | 34%; 66% | 98%; 0 |

† The lab sees a listing 22 s to 3 minutes late there, so the median is only its polling.

**How the limit was counted.** It is the bytes that entered Singapore, as its links counted them, over the rate of those links. A link with other traffic counts at half its rate. No other set of sites needs longer.
The shares come from 500 readings in a night's nominal length, of the links' counters, the nodes' processor time and the spindles' work.

**Why the last were last.** In all four it was the host with the most new data, 13% of the night, at the site with the slowest links. It had committed long before, and no machine was slow or faulty.
A site fetches the smallest need first, so the largest host waits for all others. That leaves the night's end unchanged, since the links are the limit. Beside other traffic, the tail after the 90% is 63% and 59% of the night.

The third column shared its cores with other work. The last had 32 quiet ones, and alternated with 28b0f987, which took 179.8 s (178.9–180.9).

## What stands in the way

1. **Tonight's data gives way to other traffic.** It kept 30% of the shared links on virtual time, and 18% on real TCP, where it may claim half. That costs 5.6 hours in the model, and 15 hours at the real processes' ratio.
   Trust the latter more: [the model makes way less than real TCP does](real-night.md#against-real-processes). The cause is `backlogAfter`, which counts any queue of ten seconds as a backlog.
2. **The bytes.** Once the night has its share, the links are full until it ends, and scheduling has 3 to 4% left to gain. This fleet is nearly all noise, and is sent in 1.04 times what zstd needs. Only a fleet with compressed data that barely changes can show a gain here.
3. **The spindles, at about 4 hours.** That is as long as the links need when they are alone, so fewer bytes would gain little without fewer reads. It is computed, not timed, in two ways:
   - At `--scale 0.25 --length 2m`, Hamburg made 297 reads of 196 MB for about 250 edits, which change 1 MB. For 25 million edits on 24 spindles that is 3.9 hours, and writes add 0.2.
   - The two runs above printed 14.26 and 7.25 hours, with the scrub still on. Taking out the part that grows with the night's length leaves 4.0.
4. **The hosts.** The last commit is at 3.74 hours, because a host that uploads for 50 minutes starts after 2.9. No gain at the sites can end this fleet's night sooner.

Computing is not in the way at this size. The nodes used 416 to 487 s for the whole night, which is 29 to 34 core-hours a site at a thousand times the bytes, of 432 in nine hours. That leaves out nearly all of Halvard's edits.

## Since then

That table has not been made again. The first obstacle is gone: [tonight's data gets its share](tonights-share.md), and one virtual night beside other traffic took 1.01 times its limit.
[Opening](opening.md) and [bases by content](bases-by-content.md) cut the bytes of single kinds, but no whole fleet has been run with them. The spindles are the next limit, since [first edits still cost 4.5 hours](seeks-or-bytes.md).

## Four sites on 49 machines

This is [the run with tiny chunks](four-sites-apart.md): four sites of twelve machines with 8 cores, 12,000 hosts, and up to 684,000 snapshots. **It is not the full size.** The cores that it could have allowed nights of 11.4 million chunks, on 166 million.
Each column is one run. The first has two restarts of all nodes, and the last was stopped unfinished.

| | First backups, and a night of 50 million | An ordinary night | Twelve nights of the cut | The return, at df0303b8 |
|---|---|---|---|---|
| **It took** | **778 s** | **90 s** | **661 s** | **Over 626 s,** for about half of the data |
| The links need | 61 s | 7 s | 30 s | 65 s |
| The applier needs | About 100 s | 13 s | 110 s | 105 s |
| The cores need, for this code's work | 387 s | 27 s | 300 s | 380 s for that half |
| The hosts begin over | | 60 s | | 60 s |
| **Over the largest of those** | **2.0** | **1.5** | **2.2** | **1.6** |
| Over the links | 13 | 13 | 22 | About 20 |
| Half, 90% and all of the hosts had committed, s | 47, 81, 102 in the first night | 31, 58, 74 | 13, 35, 49 in the last night | 39, 84, 156 |
| Half, 90% and all of the nodes had every copy, s | 775, 778, 778 | 73, 90, 90 | 659, 661, 661 | None had |
| A commit's p50 and p99, s | 1.1, 5.0 in the first night | 0.21, 3.8 | 0.48, 3.0 in the last night | 0.98, 9.4 |
| From commit to a healthy site, p50 and p99 | | 0.41, 3.4 | | 3.0, 27 |
| *Up to the 90%, the processors were* | *all sites* | *three; Singapore* | *three; Singapore* | *three; Singapore* |
| computing | 48–51% | 23–26%; 28% | 35–46%; 14% | 33–41%; 61% |
| sending, in the kernel and the tunnels | 7–9% | 5%; 4% | 6%; 3% | 5–6%; 9% |
| waiting for a disk | 1% | 1%; 2% | 1%; 0 | 0 |
| taken by other tenants | 7–14% | 8–11%; 19% | 9–12%; 7% | 8–11%; 7% |
| idle | 28–35% | 58–62%; 47% | 36–49%; 75% | 45–52%; 23% |
| *Meanwhile a site* | | | | |
| had full links | 0 | 0 | 0 | 0 |
| lacked over 1,000 records | 0–4% | 0; 46% | 0, but 87% at Hamburg; 0 | 13%; 80% |
| lacked only copies | 96–100% | 71–75%; 46% | 82–89%, but 11% at Hamburg; 0 | 87%; 20% |
| waited for hosts | 0 | 25–29%; 8% | 2–18%; 100% | 0 |

**How the limits were counted.** The links' is the bytes that a site fetched over its links' rate, at the worst site. For the return it is 113 million chunks at the 57 bytes that each took in the other phases.
The applier's is one thread's, at 0.9 ms a snapshot, as profiled before records became cheaper, and the 0.18 ms a pack of [an earlier run](full-counts.md). The cores' is the CPU time of the busiest site's nodes over its 96 cores, so it is a limit for this code and not for the hardware.
The shares come from each machine's counters every 2 s, and each site's status every 4 s. A site's nodes count as having a copy when the site lists it. "Sending" is all CPU time outside the node's process.

**Why the last were last.**

- In the ordinary night it was all of Singapore, 13 to 20 s after the others. Other tenants took a fifth of its processors, and one of its nodes fell behind the log. That tail is a slower machine.
- In the cut it was Hamburg's hosts and records. Its leader's machine was the busiest at 84%, and its collection ran until the end.
- In the return it was Singapore, which had the most work. The others were half idle, and waited for it to serve its backlog.

**What stands in the way** is computing, and waiting for the slowest of twelve. The links were never full. A chunk costs 200 to 280 µs, of which a backlog spends a third to over half in the index's lookups.
Real chunks are a thousand times as large on the wire, so there the links come first again, except in a return's first hours. [The walls](four-sites-apart.md#the-walls-worst-first) has those.
