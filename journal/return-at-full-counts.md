# A return at full counts

## The question

**With 12,000 hosts, 528,000 snapshots and a cut of twelve nights, does the returned site begin on tonight's snapshots within 50 s, do commits and fresh copies keep their times meanwhile, and does the catching up end, with a collection at each site?**

One machine can't say. Records wait for the slowest of twelve nodes, and 30 nodes on 32 cores only show their fight for the processors. [The last run](four-sites-apart.md) was stopped before the sites had caught up.

The smallest cluster that can say has Halvard's twelve nodes of 4 cores at the returning site and at one healthy site, three such nodes at each of the other two, and 8 cores for the hosts. That is 128 cores.
It is rehearsed first on 31 machines of one core, with 120 hosts.

## The answer

**The catching up ends, and each site collects. The other sites begin on the returned site's snapshots in time. The returned site itself needs 48 to 113 s for the records, by how slow its slowest machine is, and a slow machine still holds up its commits.**

One mesh was filled and cut with release 0.6, and stopped. Each return began on a copy of its folders, two to three minutes after a start. The night had 60 times the real rate, and Singapore's links were capped at what an ordinary night needs.
Each column is one run. Other tenants took up to half of some machines, and not always of the same ones. That matters more than some of the changes, so **the columns do not rank the commits.**

| Seconds | Ordinary night | 4cdaa744 | d10e3fa1 | 31182707 | c914ad3a | 6d2bccc4 | 6d2bccc4 | Target |
|---|---|---|---|---|---|---|---|---|
| Taken from Singapore's leader | | 53% | 7% | 6% | 28% | 51% | 3% | |
| The most taken from another of its nodes | | Under 10% | 19% | 15% | 11% | 19% | 40% | |
| Singapore has the records | | 245 | 78 | 48 | 58 | 113 | 75 | |
| It asks for one of tonight's snapshots | | | 80 | 87 | 61 | 115 | 144 | 50 |
| It lists one of a sample of them | | 241 | 82 | 49 | 62 | | 79 | |
| The others ask for one of Singapore's | | | 21 | 33 | 22 | 22 | 27 | 50 |
| Hamburg lists one of a sample of them | | 527 | 446 | 35 | 23 | | 29 | |
| Commit p99 at Singapore | 0.33 | 10.8 | 0.69 | 0.53 | 11.0 | 4.8 or more | 2.5 | 0.66 |
| Elsewhere | 0.15 | 0.19 | 0.34 | 0.36 | 0.14 | | 0.12 | 0.30 |
| The longest commit | 0.84 | 23 | 4.0 | 3.4 | 24 | 7.8 | 6.7 | |
| A fresh copy between healthy sites, p99 | 0.39 | 5.7 | 0.82 | 2.7 | 0.43 | | 0.55 | 0.58 |
| The same while a site lacked records; afterwards | | 6.7; 0.42 | 1.9; 0.46 | 5.0; 0.51 | 1.2; 0.36 | | 1.2; 0.32 | |

The ordinary night is that of 4cdaa744. I stopped the first run of 6d2bccc4 after two minutes, and moved the lead to an undisturbed machine before the second. No backup failed in the runs that ended, and their sampled restores were right.
Once Singapore had the records, its links stayed at their caps, 610 kbit/s in all. [The table](where-the-time-goes.md#a-return-on-31-machines) says where the time went.

Twice I then lifted the caps, and asked each site to collect:

| | d10e3fa1 | c914ad3a |
|---|---|---|
| Singapore lacked | 115,000 snapshots | 108,000 |
| Every site had everything after, s | 191 | 180 |
| `gc` had ended at each site after, s | 144 to 231 | 135 to 246 |
| Expiring the 156,000 that the cut had kept, s | 304 | Not played |
| The next `gc`, s | 63 to 136 | |
| It freed at each site; chunks stored over live | 1.3 million chunks; 1.06 | |
| Restores of 100 hosts' oldest and newest at each site | 800, all equal | 800, all equal |

## What each run showed

| Run | Finding | Change |
|---|---|---|
| d10e3fa1 | Under caps, plans took the whole link and no data came. That is the 446 s | [Plans get an eighth](tonight-first.md) while data waits |
| | Every node spent a fifth to two fifths of its time on the report's figures. It read each dataset again for each missed night | It rests seven times as long as a turn took. That was not timed by itself |
| | Singapore's applier had only half of its time | [Cheaper entries and truer rests](reading-a-backlog.md) |
| 31182707 | Tonight's snapshots waited behind their own hosts' earlier ones. That is the 87 s | Those make way |
| | Other tenants had 41% of one of Newark's three machines. Commits elsewhere and copies were slow only while it read the backlog | Smaller parts at sites that have not been away |
| c914ad3a | Entries grew because the leader was slow, which made it slower. 248 commits took over a second | [They start small again](bugs/a-backlog-of-records-buries-a-slow-leader.md) |

That stall looks like [the one of 43 s](bulk-work.md#on-real-processes) that was never explained. Release 0.6 had it too, on the same slow machine.

## What stands in the way

1. **The slowest of twelve appliers.** An undisturbed machine here applies a snapshot in 340 µs, so the limit is 37 s, and 55 s if commits keep a third of the applier. In the last run, about half of the 75 s went to waiting for slow nodes.
   Not waiting would leave such a node minutes behind, with its hosts' commits. Only cheaper records would help all, and the applier's profile is flat.
2. **A slow leader keeps the lead.** With half of its machine gone, Singapore's leader was 92% busy while the site was 61% idle. Every commit passes it, and 279 took over a second. Nothing passes the lead to a quicker node, and the first node took it at each start. With that machine as a follower the p99 was still 2.5 s, probably from the commits of its own hosts.
3. **Without caps, the leader's processors and not the links.** Singapore's leader was 90% busy, the site 47% idle, and its links 2% busy. These snapshots are 3 kB on the wire. Real ones are 270 MB, so the links would be full at under one a second.
4. **A wait after the records that I can't explain.** In the last run Singapore listed one of tonight's snapshots 4 s after it had the records, but asked for the first that it was not offered 69 s after, behind 477 other plans. The two runs before it took 2 and 3 s. So the change after 31182707 may have only narrowed that fault.
5. **The three healthy sites share almost no encodings under caps,** since each is at another snapshot.

## The commands

```sh
scale fill --kit kit --nodes 12,3,3,12 --keep 44 --changing 6 --cache 1GiB --addresses …
scale measure --kit kit --acts fill --at-once 250
scale measure --kit kit --acts night --speed 60
scale measure --kit kit --acts cut --at-once 250
scale measure --kit kit --acts return --speed 60 --days 0     # on a copy of every machine's folder
scale measure --kit kit --acts drain,check
```

The links had the standard mesh's rates, delays and loss, but packets of 60,000 bytes. The cluster was held for two hours, or 270 core-hours.
A host had 512 tiny chunks and changed 32 a night, so **this says nothing of nights of 50 million chunks.** Of the 44 old nights, 38 had no change. Nothing failed but the links.

## Wrong guesses

- The study before this work counted four records for each snapshot. Claims share records, so 108,000 snapshots were 151,000.
- I checked the machines once, at the start, when none lost any time to its neighbours. Half an hour later some lost half.
- I expected to compare three builds. The neighbours' share decided more, so only the two runs with half of the leader gone compare directly: 245 s against 113, and a longest commit of 23 s against 7.8.
