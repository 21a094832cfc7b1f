# Where the time of the real night goes

This is c196077a in [the real night](../docs/dev/real-night.md), before the work on a return's speed. **The links end the night, and it is within 1 to 4% of their limit on virtual time.** Every run that ended restored 240 snapshots, and all equalled their sources.

**The size.** The largest that one machine runs has Halvard's four sites and its hours, a thousandth of its WAN bytes and link rates, a hundredth of its hosts and half of its nodes.
It has a 25,000th of its edits, and three nights of history where Halvard has a year. So it says nothing of what grows with the store or with the count of hosts.

Each virtual column is one run at seed 1. Each real one is the median of three runs at seed 2, which alternated with release 0.6. The two real nights ran side by side, on 32 cores that had no other work.

| | Virtual time, beside other traffic | Virtual time, alone | Real processes, beside eight CUBIC flows | Real processes, alone |
|---|---|---|---|---|
| Options | None | `--alone` | `--real 1m --scale 0.1 --cubic 8` | `--real 100s --scale 0.28` |
| **The night** | **8.71 h** | **4.48 h** | **66.1 s** (56.9 to over 72 ‡) | **51.3 s** (51.2–51.3) |
| **The limit** | 8.64 h | 4.32 h | 58.8 s | 48.4 s |
| Over the limit | **1.01** | **1.04** | **1.12** (0.97 to over 1.22) | **1.06** |
| WAN bytes; what `zstd --patch-from` needs | 5.18; 4.98 GB | 5.18; 4.98 GB | 535; 499 MB | 1.47; 1.40 GB |
| *When half, 90% and the last of the hosts had* | *hours* | *hours* | *seconds* | *seconds* |
| started | 1.48, 2.67, 2.98 | 1.48, 2.67, 2.98 | 9.8, 17.8, 19.8 | 16.4, 29.7, 33.1 |
| committed | 1.58, 2.80, 3.74 | 1.58, 2.80, 3.74 | 10.4, 18.7, 21.9 | 17.3, 31.1, 36.5 |
| a copy off site | 1.58, 2.81, 3.74 | 1.58, 2.81, 3.74 | 10.5, 19.3, 23.0 | 17.5, 32.1, 38.6 |
| a copy everywhere | 1.84, 3.95, **8.71** | 1.64, 2.86, **4.48** | 17.5, 36.8, **66.1** | 20.6, 35.9, **51.3** |
| When Hamburg, Newark, Santos and Singapore had all | 3.74, 3.74, 3.74, 8.71 | 3.74, 3.74, 3.74, 4.48 | 23.6, 26.2, 23.4, 66.1 | 39.2, 39.2, 38.6, 51.3 |
| *Requests, p50 and p99* | | | | |
| A backup that has no limit | 0.1, 0.5 s | 0.1, 0.5 s | 0.17, 0.30 s | 0.17, 0.54 s |
| One that has | 451 s, 2.02 h | 451 s, 2.02 h | 0.8, 13 s | 1.4, 22 s |
| From commit to off site | 22, 130 s † | 22, 188 s † | 0.4, 1.9 s | 0.4, 2.7 s |
| From commit to everywhere | 162 s, 5.27 h | 65 s, 1.22 h | 4.8, 44 s | 3.1, 29 s |
| *Up to the 90%, Singapore's links were* | | | | |
| receiving | 98% | 95% | 83% | 93% |
| giving way to other traffic | 1% | 0 | 13% | 0 |
| idle with copies due; waiting for hosts | 0; 1% | 2%; 3% | 1%; 3% | 3%; 4% |
| *The other three sites' links were* | | | | |
| receiving | 28–59% | 31–71% | 22–43% | 34–71% |
| idle with copies due | 7–11% | 9% | 18–36% | 23–44% |
| waiting for hosts | 30–65% | 19–60% | 34–43% | 6–23% |
| *Meanwhile* a node computed, of one core | Takes no time | Takes no time | 13–17% | 15–21% |
| A spindle worked | 0.1% | 0.1% | 12–26% | 14–34% |
| Hosts waited to start; backed up; waited for copies | 77%; 6%; 17% | 91%; 6%; 3% | 53%; 4%; 43% | 78%; 6%; 16% |
| *From the last host's commit on,* Singapore's links received; gave way | 100%; 0 | 100%; 0 | 92%; 7% | 97%; 0 |
| *Earlier releases* | | | | |
| The night of 0.6 (4cdaa744) | Not run | Not run | 57.2, 72.2 and over 66 s ‡ | 51.4 s (51.2–51.4) |
| That of 0.5 (0cc2512b), over its limit | 14.28 h, or 1.65 | 4.48 h, or 1.04 | 2.77, at `--real 10m --scale 0.5` | 1.03, at `--real 6m` |
| In 0.5, Singapore's links gave way: up to the 90%; from the last host's commit on | 17%; 49% | 0; 0 | 60%; 66% | 0; 0 |

† The lab sees a listing 22 s to 3 minutes late there, so the median is only its polling.

‡ The measurement's own time limit stopped one run of each build, so those compared no restores. Of about 535 MB, c196077a had sent 525 after 72 s, and release 0.6 had sent 513 after 66 s.

**How the limit was counted.** It is the bytes that entered Singapore, as its links counted them, over the rate of those links. No other set of sites needs longer. A link with other traffic counts at half its rate, so a night that takes more than half can end below the limit.
For zstd's bytes in place of those sent, the virtual nights' limits are 8.31 and 4.15 hours, and the nights took 1.05 and 1.08 times as long.
The shares come from 500 readings in a night's nominal length, of the links' counters, the nodes' processor time and the spindles' work.

**Why the last were last.** In all four it was the copy, at the site with the slowest links, of the host with the most new data. That host has 13% of the night. It had committed long before, and no machine was slow or faulty.
A site fetches the smallest need first, so the largest host waits for all others. The tail after the 90% is 55, 36, 44 and 30% of the four nights. The links were receiving for 92 to 100% of that host's wait, so another order would not end the night sooner.

## What stands in the way

1. **The bytes, on Singapore's links.** On virtual time they are full until the night ends, and scheduling has 1 to 4% left to gain. This fleet is nearly all noise, and is sent in 1.04 times what zstd needs. Only [a fleet with compressed data](../docs/performance.md#nights-that-the-links-end) can show a gain here.
2. **The share, beside real TCP.** In the four such runs that ended, the flows kept 46.5, 47, 54 and 58% of their links, and the nights took 0.97, 0.97, 1.12 and 1.23 times their limit. At their pace, the two that were stopped would have taken about 1.3. Both builds vary alike, and three runs can't tell them apart.
   Release 0.5 left the flows 82%, until [tonight's data got its share](tonights-share.md). The model gives the night exactly half, so the first column can't show this loss.
   A night of a minute gives a sender few measurements of its share. Whether a long night varies less is not known.
3. **The hosts.** The last commit is at 3.74 hours, because a host that uploads for 50 minutes starts after 2.9. No gain at the sites can end this fleet's night sooner.
4. **The spindles, at about 3 hours.** The two virtual runs' work is priced at 3.15 and 2.95 hours of Halvard's 24 spindles. That is computed, not timed, and three quarters of these edits are to the same blocks every night. [A night of first edits costs 4.5 hours](seeks-or-bytes.md), which is as long as the links need alone.

Computing is not in the way at this size. The nodes used 171 to 180 s for the real night alone, and 157 to 197 s with release 0.6. That is about 44 core-hours a site at Halvard's bytes, of 432 in nine hours. It leaves out nearly all of Halvard's edits.

**So the ordinary night has no headroom that is worth work on speed.** The most that scheduling could gain is 5 minutes of 8.71 hours, or 9 of 4.48. The share on real TCP is the only larger loss, and it needs long runs before any change. The headroom is in a return, which the next table shows.

**What was not run.** The real columns are smaller than those of 0.5, so that six runs fitted into ten minutes of a quiet machine. Fixed delays weigh more in them: alone, the night ends 3 s after its limit, where that of 0.5 ended 6 s after.
I tried `--real 10m --scale 0.5 --cubic 8` twice on about two cores, and neither run got past its first backups. 120 hosts at once starved the 24 nodes until they took each other for down, and a backup was refused.

## A return on 31 machines

This is [the return at full counts](return-at-full-counts.md): sites of twelve, three, three and twelve machines with 4 cores, 12,000 hosts and 684,000 snapshots, of tiny chunks. Each column is one run.

| | The records, at 4cdaa744 | At 31182707 | At 6d2bccc4, beside a slow leader | The data without caps, at c914ad3a |
|---|---|---|---|---|
| **It took** | **245 s** | **48 s** | **113 s** | **180 s** |
| **The limit** | 37 s | 37 s | 37 s | 68 s |
| Over the limit | 6.6 | 1.3 | 3.1 | 2.6 |
| Singapore had half, 90% and all, s | 128, 230, 245 | 24, 42, 48 | 46, 97, 113 | 112, 165, 180 |
| The other sites had all, s | 31 | 33 | 22 | About 80 |
| Half, 90% and all of the nodes had applied it, s | 248, 248, 249 | 55, 56, 56 | | 175, 181, 181 |
| A commit's p50 and p99 at Singapore that night, s | 0.34, 10.8 | 0.06, 0.53 | | |
| *Singapore's processors were* | | | *in the first minute* | |
| computing | 27% | 46% | 28% | 37% |
| sending, in the kernel and the tunnels | 4% | 5% | 3% | 10% |
| waiting for a disk | 1% | 1% | 1% | 1% |
| taken by other tenants | 6% | 4% | 7% | 5% |
| idle | 62% | 44% | 61% | 47% |
| Its leader was busy or taken | 92% | 72% | 92% | 90% |
| *The backlog of records was* | Not counted | | | |
| being applied | | 44% | 14% | |
| on its way through the log | | 23% | 38% | |
| waiting for slow nodes | | 23% | 47% | |
| resting for commits | | 4% | 0 | |

**How the limits were counted.** For the records it is one applier's time, at the 340 µs that a snapshot takes on an undisturbed machine here. For the data it is the processor time that Singapore's nodes used, over their 48 cores, so it is a limit for this code and not for the hardware. The links would need 3 s.
The shares come from each machine's counters every 2 s, and from the log of the node that took the records.

**Why the last were last.** There was no long tail: a site's nodes apply the same log, and ended within seconds of each other. Singapore was last because it had three times the others' work, at the pace of its slowest machine.
The machines mostly waited, in the first and third columns for a leader that had half a machine. [The entry](return-at-full-counts.md#what-stands-in-the-way) says what stands in the way. [A rebuild](batches-of-snapshots.md#where-the-time-went) has its own table.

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
