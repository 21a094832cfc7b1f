# Scheduling: which segment, over which link

This describes the first scheduler. [Its successor](long-nights.md) kept the window, the shuffle and the share rule, and replaced the order.

## The problem

The farthest site has three links, of 200, 200 and 400 Mbit/s. If it fetches only from a snapshot's origin it
uses one. The order must also put tonight before a backlog, finish small snapshots early, and starve nothing.

## Options

Measured in the simulation in `internal/mesh/schedule`, which runs the real scheduler on the standard mesh
with first-in, first-out links and true delays. One origin offers 2,000 segments of 1 MiB. The figure is the
time until all sites have all, over the bound of 21 s. Link rates are not configured; each link learns its own.

| Policy | Origin 0 | Origin 1 | Origin 2 | Origin 3 |
|---|---|---|---|---|
| From the origin only | 4.03 | 4.02 | 2.02 | 4.03 |
| Any holder, rarer first, order shuffled over 200 ms (4f1790e) | 1.04 | 1.03 | 1.26 | 1.80 |
| Any holder, rarer first, each snapshot shuffled over its own length | 1.04 | 1.03 | 1.03 | 1.11 |

## A wrong guess

Sites tell each other what they have *begun* to fetch, and I expected that and a little jitter to keep them
from taking the same segment from a slow origin. It did not: 1.80 from the farthest site. Every site takes the
segment with the earliest turn, so after the first moments the candidates are the same five or so at every
site, and about five are taken in the 40 to 70 ms that the news needs. Jitter that is added once does not widen
that front. Shuffling a snapshot over the whole time that it will take does, and costs small snapshots nothing.

## One number instead of a cascade of rules

Strict rarest-first gives the best finish but lets a large snapshot's rare segments hold up a small one's
common segments until the very end. Strict smallest-first starves large snapshots. Each segment instead gets
one fixed turn: when its snapshot would reach it, alone, at 50 MB/s. Each further site that has it adds two
seconds. That is fair queueing, so small snapshots go first and a large one ages to the front without an
ageing rule. A turn only ever gets later, so a heap with lazy correction is enough.

## The window

A link keeps two and a half round trips of work in flight at the rate that it has shown: one fills the path and the rest
finds out whether it could carry more. The rate is kept through idle time, and lowered only by deliveries made
while the window was full. A delta's size is unknown until it has been made, so expected sizes are scaled by
how recent ones turned out, or a night of tiny deltas would leave the link nearly empty.

## A deep window in a short night

With [one connection](transport.md) a link holds 4.5 round trips of requests, which is 1.2 s to the farthest site. In a night of four seconds
the two slow links took their fill at the start, before the fast relay had anything to give, and ended a second after it.

The `exports` workload at 0.4 of its size and rate, on 8 busy cores. The bound is 3.6 s, and 500 MB must cross:

| Rule | Nights 3 to 8, s | WAN, MB |
|---|---|---|
| A link takes no more than its share of all that is left, and idle links recall what waits on others (03c124d) | 5.0, 5.1, 4.8, 4.7, 4.6, 4.8 | 504 to 528, and 561 on the first night |
| The share alone (3a171fc) | 5.5, 4.9, 4.6, 4.7, 4.7, 4.8 | 501 |

Recalling alone had gained 0.6 s in a smaller trial. But a receiver can't tell a segment that waits at the sender from one that has
crossed and waits behind a lost packet, so it sent some twice. The share rule has the gain without the waste.

## What a returning site really waited for

A backlog of 12 nights drained in 1.9 to 2.5 times its bound. Timelines and logs gave four causes, of which I had guessed only the first.

| Cause | Fix |
|---|---|
| A dataset's history came one snapshot at a time, 0.7 s each, for 8 s after the links had emptied | Snapshots go side by side when the last one moved few bytes. n of them against one base cost n²/2 deltas, so the width is the root of a budget |
| Small old snapshots passed large new ones, since all were one band | Each dataset's newest has its own band, and waits for none of its history |
| A wanted segment's size is a guess, which proved 0.03 to 4 times the truth. One correction for each link was trained by deltas and then met noise, so one link took 6 s of work | Each snapshot has its own correction. Until that is known, only two of its segments get the benefit of the doubt |
| Snapshots that a third site told of counted as fresh. After a heal, a third site often speaks first, so the whole backlog competed with tonight | Only a backup that was heard to run is fresh |

Fresh snapshots still took 6.1 s against a quiet 3.3 (`exports`, a quarter of the size at 0.4 of the rate, 8 busy cores). They were asked for first, but
waited behind a second of old requests at the sender, on each hop. Now the sender lets them pass, and the two kinds have a window each: 4.4 and 5.3 s.

What no order can fix: in the mixed fleet, most bytes are media that is added and never removed. Tonight's snapshot of such a host refers to all
twelve missed nights, so it can't be listed before nearly the whole backlog has arrived. The `exports` workload, whose nights share nothing, shows the
scheduler's own part.

## Harder compression on slow links

With links a tenth as fast I tried asking for harder compression from a queue of 2 s in place of 10, and zstd's best level in place of its better one.
The mixed night's bytes into the farthest site fell by 0.0 and 0.4%, because five sixths of them are incompressible. Neither was kept.

## A heal with no lead

The `exports` night met its target only if the cut healed 8 s before it. The runs below heal as it starts. They are single runs on six shared cores, so
the links have a quarter of their rates and the data a quarter of its size:

    meshvault-lab night --seed 3 --workload exports --scale 0.25 --rate 0.25 --backlog 4 --cut-for 22s

A quiet night took 5.2 and 5.6 s at dc52415, and 4.6 and 4.9 s at 34f5e89 once the links had found their rates. The backlog's bound is 17.8 s.

| Build | Fresh, s | Drained, s | |
|---|---|---|---|
| dc52415 | 16.5 | 27.2 | The machine was busiest in this run: its last commit came at 6.4 s, and the others' at 1.5 to 2.3 |
| A heal is noticed in three round trips, offers wait for it, and a lead makes way | 9.1 | 22.1 | |
| A cut-off site encodes its offers too (ba29713) | 7.8 | 22.4 | |
| Old replies earn their tenth (fb88c3a, run at a3610e0) | 6.8 | 21.9 | |
| 34f5e89, seed 11 | 7.9 | 22.2 | With 12 nights: 8.2 and 54.4, of a bound of 46.4 |
| Offers of mostly whole chunks are taken (c415fe4), seed 11 | 6.9 | 22.7 | With 12 nights: 6.9 and 53.1 |

That is 1.4 to 1.5 times a quiet night, at the edge of the target, and a drain of 1.14 times the bound for 12 nights. At full rates a new connection needs two round trips more.

| What the logs showed | Change |
|---|---|
| Noticing a heal, opening the control connection and opening the data connection took three round trips each, in turn | Bare connection attempts every 0.2 s, for both at once. The first that is accepted is used |
| Offers made meanwhile were dropped, so a short backup counted as missed | They wait for two seconds |
| The catalog arrives oldest first, so nearly every night of a dataset was taken for its newest, and fetched against the same old base | An earlier lead returns to the backlog. Each waits 0.5 s for a successor first: without that, 340 checks and plans were begun for nothing |
| Offers that were not encoded named bases that their bodies would never use, and were passed over by sites that lacked those | A cut-off site works as if it were in contact, at the same cost in processor time |
| Old segments of 4 MB had over a fifth of the links: the sender limited how many stood in line, and not their share | Two queues, and an old reply goes once nine times its size has passed it |
| A backup's last segment holds its manifest nodes, as deltas against nodes that the site lacked. So it was passed over, and a plan and a want followed all the rest | It is fetched without bases if that at most doubles it |

Keeping idle connections through a cut would spare their slow start, which is most of what is left. It was not built: it would work for the lab's
half minute, and no firewall remembers a connection for twelve nights.

### The mixed fleet

Tonight's media snapshots hold 13 nights of media. At `--scale 0.25` that is 10.6 s of the farthest site's links, or 4.2 times a quiet night, whatever the order.
The other hosts' snapshots need all their changes since the cut too, and can't be asked for before their commit, the catalog and a plan have come.

These ran at `--scale 0.0625 --rate 0.25 --backlog 12`, where the processors are the limit for the first seconds. The bound is 12.1 s, and a quiet night took 3.5 and 3.8 s.

| Build | Median | Last but for media | Last | Drained | WAN, MB |
|---|---|---|---|---|---|
| dc52415 | 18.8 | 21.2 | 21.2 | 22.2 | 500 |
| The changes above, and large plans behind small ones (a3610e0) | 9.5 | 12.3 | 19.2 | 22.5 | 484 |
| An earlier lead goes on until its successor has work, to leave no gap (e5116d3) | 10.0 | 14.8 | 18.2 | 21.7 | 484 |
| That, and small snapshots fetch again what old segments have claimed (0d18b2b) | 11.9 | 20.5 | 20.5 | 22.5 | 507 |

The last two were reverted, but for wider last steps. An old segment that is under way keeps its tenth even when a fresh snapshot comes to need it, so the longer a former
lead runs, the more its successor waits. The drain did not improve, and misses its target: 2.5 s go before the links are full, 13 s on the bytes, and 3 to 4 s on the history of the
largest datasets, whose steps follow one another after the links have emptied.

## A window that starved its link

On machines of two cores a link ran at half its rate. A fetch took 1.0 s there, mostly at busy nodes, and the window held 0.81 s of work. Each sample
then showed 0.8 of the rate, which shrank the window again. At a round trip of 2 ms the same left 20 MB/s of 300.

| Option | |
|---|---|
| Size the window by the time that fetches take | That time includes the window's own queue, so it would grow without end |
| A floor of 0.8 s (ba29713) | Cures short links only. Kept |
| The sender says when a segment found nothing ahead of it, and that stretches the window (a3610e0) | In simulation 0.95 of a link with fetches of 1.1 s. Kept |

With a backlog the link never looked idle, since old segments filled every gap, and they had about 28% of it. Now only fresh ones count as being ahead of a fresh one (e372111). In a second heal there, old segments had 3 to 6% while offers lasted.
Quiet nights on those machines got no shorter: 39.3 s before, 39.1 s with the floor, and 43.9 s with all of this in a night that lost a leader to overload. Since then the leader of a large site takes no segments.
A later night took 42.9 s, while one site was merging packs. In it one link still sat at 3 to 6 MB/s for 25 s, behind a gateway whose two cores were 90% busy.

## Where a returning site's time goes

On four sites of twelve two-core machines, with `halvard` and a backlog of 40 GB, fresh snapshots had taken 88, 94 and about 135 s. I suspected the gateways' processors, and that gateways
encode when holders answer late. They don't: only an error makes them. A further heal, at 41a8de6 and with the leader's log, took 88.8 s against a quiet 32.5.

In it the links into the site carried 85 to 90 MB/s of their 100 from the tenth second on, and no gateway was over 61% busy. About 7.6 GB came in that time. Tonight's snapshots hold two
nights of archives, which is 5.8 GB, and all that the databases and logs changed during the cut. Most of the rest is the backlog's tenth. So no order can give this workload 1.5 times a quiet night, and
a share of a thirtieth would gain some 6%. The run of 135 s did not recur and is not explained; [a forgotten rate](transport.md#a-rate-that-bbr-forgets) would fit.
With the changes below (feeb05d) a further heal there took 105 s, or 3.0 times its quiet night, so **they showed no gain at that size**. The machines had become about 1.5 times slower between the two.

Logs of heals on one machine, and the code, showed these:

| Fault | Change | Effect |
|---|---|---|
| An upload returns once its offers are encoded, and those queued behind the backlog's deltas | The backlog has its own encoders, and the processors' lower rank (778a789) | The second table below |
| A returning site's offers could come before the leader had noticed the heal, and were swept away as having no source | New jobs outlast the sweep for two seconds (d4f4edd) | Before, 4 of 33 receiving sites fetched a fresh snapshot by plan. The worst took 8.5 s in place of 4.5 |
| After each old reply the sender forgot what had passed it, so small ones went one for each fresh segment | The remainder is kept (4bb35de) | A drain of 18.1 s against 18.3, which is noise. Kept, since it is the tenth that was meant |
| Bodies encoded on request counted as unread, so a backlog could stop a node from encoding offers | They count as read (6c1a81a) | Not measured: it takes 190 MB a minute on one node |
| With over ten seconds queued, incompressible bodies were read back from the store to be compressed harder | They are sent as they are (6c1a81a) | Not measured alone |

Single runs on six shared cores, with `--nodes 3 --env GOMAXPROCS=2` and no lead unless one is named. Every restore equalled its source.

| Night | Fresh, s | Quiet, s | Drained, s | Its bound, s |
|---|---|---|---|---|
| `exports --scale 0.5 --rate 0.5 --earlier 2 --backlog 2`, at 41a8de6, three at a time | 6.8, 6.9, 7.0, 7.6, 8.7, 10.0 | 4.7, 5.2 | 14.5 to 16.4 | 10.7 |
| The same at e25f144 | 6.4, 6.5, 7.0, 7.0, 7.0, 7.6 | | 14.2 to 15.1 | 10.7 |
| With `--backlog 12`, at 4bb85dd | 7.1 | 4.8, 5.3, 5.4 | 53.5 | 46.4 |
| `halvard --scale 5 --rate 0.25 --backlog 6` with a small first night, at 41a8de6 and 4bb85dd | 18.0, 17.6 | | 48.3, 47.1 | 40.3 |
| `mixed --scale 0.125 --rate 0.5 --backlog 12`, at 41a8de6 and 6c1a81a | 15.8, 16.1 | 2.6 | 18.3, 18.1 | 12.0 |
| `mixed --scale 0.125 --rate 0.125 --backlog 12`, at 4bb85dd | 53.2, and 25.2 but for media | 5.4 to 8.4, on six nodes | 57.1 | 48.9 |

The mixed drain costs 6 to 8 s beyond its bound at either size. That misses 1.3 times the bound when data is shrunk more than the links, and meets it at their true ratio.

`databases --scale 0.2 --backlog 8 --heal-lead 2s` is limited by the processors, which all four sites share here:

| Seeds 2 and 9 | Last commit, s | Fresh, s |
|---|---|---|
| Quiet | 4.5, 4.5 | 5.3, 5.6 |
| With the backlog, at e25f144 | 8.1, 8.7 | 11.8, 15.3 |
| At 778a789 | 4.5, 6.8 | 9.3, 12.8 |

Left as they are:

- In the slow mixed heal, fetches of old segments lasted up to 21 s, and the last small snapshots were listed just after them. They probably waited for chunks that those had claimed.
  Cancelling a stopped lead's requests would end that without sending much twice. It would not shorten the night, which ends with the media.
- A want trusts the manifest's hints, so incompressible files with an old namesake travel in segments of 4 MB and are searched for deltas in vain. Encoding from the store was a tenth of the nodes' CPU.
- A lead makes way only in its backlog's first minute, which does not begin again at a heal. In the heal on separate machines, twenty leads ran on beside tonight's snapshots, within the tenth.
- A cut-off site encodes offers that nobody takes. That costs what a night in contact does, and is why backups that run at a heal are taken at once.
