# Four sites on 49 machines

## The question

**Do four sites, with all 12,000 hosts, 660,000 snapshots and nights of 50 million chunks, get through a cut of twelve nights, catch up, and collect again?**

[One machine](four-writing-sites.md) has played the hosts and a part of the snapshots, but with nights of 400,000 chunks. A chunk takes about 2 KB across four sites, so one real night is 100 GB, and the cut over a terabyte.
So nobody knows what a backlog of 450 million chunks and 14 million segments does to a leader, or whether it drains at the links' rate.

The smallest cluster that can say has Halvard's twelve nodes at each site, since fewer machines can't hold the chunks, and one more machine for the hosts.
The old store has about 200 million chunks in place of 2.7 billion. Between sites it matters only through lookups and collection, which [one site](full-counts.md) can test.

## The answer

**The run did not answer that, and it missed the targets for a return by far.** The cut's nights had 11.4 million chunks in place of 50, and ten minutes after the heal no site had caught up or freed anything.
No site listed a snapshot wrongly, as far as it was sampled. [The table](where-the-time-goes.md#four-sites-on-49-machines) says where the time went.

Each figure is from one run, on virtual machines of 8 cores and 32 GiB. Their neighbours took a tenth of the processors on average, and half of some. Speeds differed threefold, and I dropped the slowest of thirteen at each site.
The links had the standard mesh's rates, delays and loss, but packets of 60,000 bytes. The run took an hour, or about 400 core-hours, which was all that it had.

## Why not 50 million

**A chunk costs a site 200 to 280 µs of CPU on twelve machines,** against 55 to 130 on three. I had planned for 100 s a night, and a site stored 160,000 to 360,000 chunks a second.
At the rates below, the cut would have taken 30 minutes and the catching up over 80, or 740 core-hours without the fill. For Halvard that cost is no wall: it is three or four hours of one core a night.

| Step | Copies came at, chunks a second | What limited them |
|---|---|---|
| Segments of 32 chunks, as real ones have | 90,000 | A link carries 256 requests at a time. With real chunks that is over 10 Gbit/s, so this wall is the miniature's |
| Segments of 900 | About 250,000 with the site's own backups | Packs of 225: their shards, entries and calls. The profile was flat, and the machines a third idle |
| Segments and packs of 1,800 | 160,000 to 360,000 | **Lookups in the index, at 57% of the CPU.** Most were the source's, which looks up each chunk for each of three sites |

I had expected the last step to double the rate. But each step needed a restart, which lost the offers and the index's memory of new chunks. So all that was left came as a backlog, and I can't say what the larger packs gained by themselves.
The rest of the run kept 1,800.

## What was played

```sh
scale fill --kit kit --nodes 12 --own 8400 --shared 512 --change 12000 --turnover 0.53 --changing 3 --cache 1GiB --addresses …
scale measure --kit kit --acts fill --within 11m --at-once 150
scale measure --kit kit --acts night,cut --speed 540
scale measure --kit kit --acts return --speed 540 --capped=false --days 2
```

A patch to the hosts, which is not kept, stopped the third night's changes at a fifth of them, and set the turnover to 0.11 after the fill.

| | Nights | Chunks a site after it | Snapshots |
|---|---|---|---|
| First backups, and a night of 50 million | 2 | 160 million | 24,000 |
| Nights with no change, of 13 to 29 s | 42 | 166 million | 528,000 |
| An ordinary night, and its expiry | 1 | 177 million | 528,000 |
| The cut | 12 | 279 million, and 211 at Singapore | 672,000 in the mesh |
| The return | 1, and part of another | 314 and 266 million | 684,000, until the expiry |

The nodes ran b63a72dc, and from the tenth night on also the six commits up to 4d5c4fea, which [make records cheaper](cheaper-records.md). A quiet night then mostly took 14 to 17 s in place of 20 to 26, and was back at 21 s by 500,000 snapshots.

## The return, twice

I stopped the nodes at the end of the cut, and played the return on an overlay of their folders with b63a72dc. Then I threw the overlay away, and played it with df0303b8. Each began about 40 s after the restart, while the nodes still built their filters.

| | Ordinary night | b63a72dc, for 148 s | df0303b8, for 626 s | Target |
|---|---|---|---|---|
| 12,000 backups, which begin over 60 s | 74 s | 89 | **156** | |
| Commit p50; p99 at Singapore, s | 0.82; 5.5 | 1.3; 10.8 | 2.0; 10.3 (1.9x) | 2x |
| The same elsewhere | 0.17; 0.91 | 0.34; 2.3 | 0.80; **4.5** (5x) | 2x |
| A fresh copy between healthy sites, p50; p99 | 0.41; 3.4 | 6.7; 24 | 3.0; **27** (8x) | 1.5x |
| Snapshots that Singapore had heard of after 148 s, of 117,000 | | 30,000 | 64,000 | |
| It has nearly all records, and so can begin on tonight's | | Not in 148 s | **350 s** | 30 s |
| Newark; Hamburg have Singapore's records | | 85; 124 s | 84; 78 s | |
| Singapore's 39,000 that a healthy site listed after 148 s | | **Under 10** | **Under 10** | |
| Pending after 560 s: at a healthy site; at Singapore | | | 30,000; 60,000 | |
| Changes of leader, all at Singapore | 0 | 1 | 1 | |
| `report`; `/metrics`; the overview, s | 1.1; 1.1; 1.2 | | **10**; 2.3; 2.4 | 1 |
| The largest node, less its cache of 1 GiB, GB | 1.9 | 1.9 | 2.2 | 2 |

The newer build reads records twice as fast, and the night beside it took longer. One run each, on such machines, can't say whether the one caused the other.
Singapore's ratio is within its target only because a slow machine spoiled its ordinary night. Both builds are far from [the stalls of release 0.5](four-writing-sites.md#12000-hosts), where commits took 23 to 33 s.

Eight minutes after the heal I restored the oldest and the newest listed snapshot of 100 hosts at each site. All 800, with 7.4 million chunks, equalled their sources. So did the samples after the fill, the night and the cut.
That took Singapore 125 s, and the others under 60. No backup failed in the ordinary night, the cut or the first return. The second was stopped before it reported its failures, but its night confirmed all 12,000.

## The walls, worst first

None of these was fixed during the run.

| | Wall | Evidence | Would a real site meet it? |
|---|---|---|---|
| 1 | **The returned site does everything at once, and its processors limit all four sites** | It reads 108,000 records, fetches, takes its night, and encodes its own backlog three times. It was 77% busy or stolen, and its links 5% | In the first hours, since records and manifests have their real size and it has half the cores. Later the links limit it |
| 2 | Records wait for the slowest of twelve | They came at 200 to 500 snapshots a second, with the applier 22% busy. [Bulk work](bulk-work.md) rests 100 ms while any node is behind. That one nearly always was is my reading of the code; I did not count the rests | Less, with a night that is 540 times thinner |
| 3 | The healthy sites list nothing of the returned one for over 150 s | A link had about 30 plans under way, of a second each, and data waits for plans. The source first catches up with its log, or refuses | Yes, for minutes |
| 4 | History then comes at 10 snapshots a second | 577 requests waited at Singapore for the encoders of backlogs. Those are held while bases are looked up and read | Partly. Real snapshots are 270 MB, so a link carries under one a second |
| 5 | So nothing is collected | `gc` gave up after 155 to 325 s, with 27,000 to 31,000 manifests missing. Singapore's did not answer in seven minutes | At 10 manifests a second that is an hour, and three for Singapore |
| 6 | Expiry is slow at this count | A night's `policy apply` took 47 s, on one core that read every snapshot's entry. After the return it took 388 s, for about 54,000 | Yes, but it has the day |
| 7 | A collection slows the nights | Each site began one in the cut, which took 172 s at Singapore, and 368, 463 and over 500 s at the others. Nights went from 34–51 s to 61–106 | Less, at 1/540 of the rate |

Since then, walls 2 and 3 have had [a change](bulk-work.md#twelve-nodes) that no run of this size has tried. Wall 4 stands: the encoders' limit also bounds the memory of the bases, and a site without idle processors would gain nothing from more of them.
So does wall 6. In `BenchmarkFleet -nights 55`, a `policy apply` that expires nothing takes 29 s of processor time for 660,000 snapshots. Half of that reads each snapshot's row and its verdict, which lie at random places. Reading in the stored order, [as `report --since` does](evidence.md#figures), would hold every entry in memory, since a policy judges whole datasets.

Those collections freed under 0.4 GB and deferred 11.6. I take the cause to be that transfers' packs are protected for a real day.

## What else went wrong

- I tried 48 nodes on eight busy cores to rehearse. They declared each other down, and I learnt only their sizes. Twelve small machines then found that `umount` races a node's exit.
- That rehearsal had three nodes a site and no delays, so it hid both the cost of twelve and the limit of 256 requests. They cost the first twelve minutes.
- A node that is asked for a base while its site stops offers none, by design. The hosts took that for a lost snapshot, and stood still for two minutes.
- The second return ran on the stopped mesh itself, so nothing was left for a third.
- `table` says when a node has applied a phase's entries. The log hardly rests, so that was mostly just the phase's end. The table goes by each site's counts instead.

## How this is easier than Halvard

- A night had under a quarter of the chunks, a 56th of the segments for each chunk, and an eighth of the packs. A host has 8,900 chunks against 225,000, so its manifest is small.
- The store had a tenth of the chunks, and 42 of its nights had no change.
- Shards were in memory, and a site had twice the cores. The links were never the limit.
- Nothing failed but the links. There were no deltas of data, buckets or moving hosts.

It was harder in that a night came 540 times as fast, on machines that were shared, and each return began on cold caches.
