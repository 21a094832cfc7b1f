# A restore across the WAN reads from all sites

## The problem

A host whose site is lost read from the first site that answered, in its profile's order. On the standard links, 400 MB came to the fourth site in 20.7 s over one link of 200 Mbit/s,
while its three links carry 800 Mbit/s. So 5 TB would take 58 hours, where the links allow 14. The first measurement also showed a fault that nobody had looked for: with an administrator's
profile, a machine at a **healthy** fourth site restored across the WAN too (22.9 s), because the first site in the profile listed the snapshot.

All figures are from [`test/restore-wan`](../docs/dev/lab.md#restores), which compares every restore with its source. They are single runs, on ten shared cores at a load of 35 to 90.

## The design

- **The host's own site gets everything while it serves.** It is any site under 30 ms. No other is contacted, unless the command had asked it anyway, as `latest` does.
- **Otherwise each half of a batch goes to the link where it would arrive first.** That is a round trip, and the link's pace for each request that is ahead of it. The pace is measured: a request's
  time beyond a round trip, over the requests that the link had. So all queues take equally long, and end together. An idle link gets one request however slow it was, since it may have improved.
- **A request that takes twice as long as another site would need is made there too.** The first is not cancelled. It keeps further requests from a silent site until the client gives that up,
  and it shows how slow a slow site is. So the stripe needs no rule of its own for silence.
- **A site joins once it has answered a ping.** A dead one therefore never holds up a request. Each read names the snapshot, so each site authorizes and audits it as before. A small read contacts no further site.
- **A site that is given up is asked again every 30 s,** so a long restore returns to the host's own site.
- A site that answers with chunks missing counts as slow. Otherwise its quick refusals would win it every request.
- The [lead](restore-speed.md) is off meanwhile, since each site would read ahead what the others will serve.

A fixed split by the configured rates was not built: other restores and the sites' own copies share the links. An earlier experiment asked the site with the fewest requests under way.
That gives each link the same bytes in flight, so a slow link's queue is longer than a fast one's by the ratio of their rates, and a silent site keeps its share.

## What was tried

800 MB, for which the links need 8.0 s. About 3.5 s of each run pass before the links are full.

| | Seconds |
|---|---|
| 48 MiB in flight, and a link with an overdue request gets no more until that one ends | 16.3, 14.5, 17.9 |
| It gets more as soon as any request ends | 15.1 |
| And 80 MiB in flight, which is kept | 14.2 |
| The same, with a request on one connection and not on two | 14.8 |
| Whole batches on two connections; on one | 14.9; 14.8 |
| 96 MiB | 14.6 |

**A wrong guess: that 48 MiB would do,** since the three links hold only 20 MB. But a connection rests for a round trip after each reply, and needs two for a megabyte, so a request takes half a second even on an idle link.
A trace showed the two slow links at half their rate. It also showed them empty for whole seconds, each time that one connection had met a loss and its request had become overdue.
A modelled link has neither effect: there the first version was within 2% of the bound.

At a load of 430 to 530, with 700 MB, three further ideas were lost in the noise, and none was committed. The kept version took 13.9 and 18.1 s there.
Favouring the long links by three or five round trips gave 13.3 to 13.7 s. Taking two round trips or more for a request's base time gave 14.2 to 19.6 s.
The traces still show the long links short of requests for seconds at a time: the pace of a link with few requests is overestimated, and so it gets few.

## Results

400 MB. The runs after the change were at a load of 310 to 480.

| | Before | After | The links' bound |
|---|---|---|---|
| At a healthy site that is last in the profile | 22.9 s, and 416 MB over the WAN | 3.2 s, and under 0.2 MB | |
| That site is dead | 20.7 s | 9.8 s | 4.0 s |
| And the quickest link is cut after 2 s | 24.3 s, on a link that was not cut | 15.4 s | 8.0 s |

**The aim of 1.3 times the bound is missed at these sizes:** 2.45 at 400 MB, and 1.78 at 800 MB. The first data is asked for after 2.3 s, which go to connecting, finding the snapshot and its manifest, and slow start takes
over a second more. From then on the run of 800 MB carried about 80 MB/s, or 1.25 times the bound.

## What stands in the way

These runs shared three cores with other tests.

| MB | Seconds | Over the bound |
|---|---|---|
| 800 | 14.1, 14.4 | 1.77, 1.81 |
| 1,200 | 20.0, 19.4, 19.6 | 1.61 to 1.66 |
| 3,000 | 42.7 | 1.42 |

That is 4 s, and then 77 MB/s, or 1.29 times the bound. The manual's time for 5 TB is computed from that rate. **So the aim is missed at every size that was run,** and a long restore would at best just meet it.

- **The start.** In a trace, the first request for data leaves after 2.2 s, and its answer comes at 3.2 s. Headers take a twentieth of the links. So 800 MB take 1.33 times their bound even if the links are full from the first request on.
- **The links are about 80% full.** A megabyte's request takes 0.85 to 1.0 s at the median. On the two long links, a tenth of them take over 1.9 s, and the slowest 2.7 to 4.6 s. A batch holds its memory until its slower half has come.
  Up to 80 connections have 80 MiB on their way, where the links and their queues hold 40 MB, so losses are the likely cause. They were not counted. The host has 211 of its 256 MB in use, so it can't ask for much more.

The commit "Try other ways to share a restore among links, with a trace of its requests" has these rivals. Each is one run of 1,200 MB.

| | Seconds |
|---|---|
| The kept design | 19.4 to 20.0 |
| Each link gets requests by its rate times its round trip; times that to the power of 1.5 | 20.8; 20.6 |
| The first of those, with whole batches | 18.9 |
| A link's requests begin 0.6 of its pace apart; 0.9 | 20.9; 20.4 |
| At 0.9, and by rate times round trip; with whole batches too | 22.3; 21.8 |

**Two wrong guesses.** I expected that the long links only lacked requests. They got more, and each took longer. I then expected that requests which begin together end together, and leave the link empty for a round trip. Spacing them gained nothing.
None was kept, since the one gain is within the noise. What was not built is a few connections for each link that carry many requests at once.

## A silent site

A restore of 6 MB whose own site fell silent after 4 s ended from the next site 7.0 and 7.1 s later, with the right files. That is the set-up of `test/fixed/run clients/backup-stays`, whose backup ended 7.2 s after the fault.
