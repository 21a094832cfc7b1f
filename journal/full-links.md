# Keeping the far links full

## The problem

The links into the farthest site were about 65% full during a mixed night, and the incompressible night took 11.95 s against a bound of 10.
I laid the leader's log, the lab's timeline in tenths of a second and the kernel's figures for each socket side by side.

The bound of 10 s is for payload. This is the floor for that night:

| | Seconds |
|---|---|
| Packet headers, TLS and names, as the links count them | 10.40 |
| Until the first upload is offered | 0.1 |
| The first crossings, as a mean over one direct link and two relays | 0.25 to 0.4 |
| A packet lost in the last round trip, on average | 0.1 |
| Flush, gate, listing and the lab's poll | 0.1 |
| Together | About 11.0 |

## What the traces showed

| Seen | Cause | Change |
|---|---|---|
| Holes while requests waited at the sender | The socket took 10 ms of data, and a busy gateway is away for longer | It takes 0.4 s |
| 20,000 to 40,000 packets overflowed every night, and offers and commits arrived up to a second late | The cap came from BBR's estimate, which read 29 and 32 MB/s on a link of 24 | The cap comes from what was delivered over two round trips |
| A hole of 0.8 s | BBR's pause. The restart that avoids it wanted an empty queue, and an idle connection still showed last night's round trip | Idle counts as empty |
| A warm link at 95% | BBR's steady state drains the queue every eight round trips, and too far when the way back has a queue | It is kept in its start-up, under the cap, while the queue is short |
| The direct link worked a second longer than the relays | A window of 4.5 round trips, which was there to cover the stall after a lost packet | The link is taken to go on during a stall. The window is three round trips, and shrinks as the work runs out |
| Links taken for 11 to 17 MB/s, and so for slow | A night of small files never fills a window | One segment's crossing is a lower limit on the rate |
| An offer of 200 KB took four round trips | It left by a node whose connection had never carried much | Large batches of offers go through one node |

[Pushes](push.md) save the first round trip and the last. With the shorter window, pacing the requests gained nothing, and it was deleted.

In the scheduler's simulation, which now loses packets, a night whose hosts end just before its links would took 4.75 s before and 4.49 s after, for a bound of 3.90.
Without pushes its floor is 4.4. Windows of 1.6 and 2 round trips were no better, and starved a link that carried small deltas.

## Wrong guesses

- **The first holes were the lab's.** I had raised the nodes' priority above that of the threads that move the packets.
- **A round trip that grows is not a queue on this link.** The way back has one too, and acknowledgements that wait in it lower what seems to arrive. A cap that followed that fell from 24 to 20.5 MB/s
  in four seconds. It now falls by 1% a span, and at once only on an overflow.
- **The cap must be lifted by what is sent, not by what arrives,** which lags by half a span. On links that had become ten times as fast, the night took 15.7 s that way, and now takes 9.9, against the usual 8.1.
- **The governor's own queue looked like other traffic** to [the backlog's pacer](changing-links.md#making-way), which gave way to nobody. The governor now keeps under 0.3 of a round trip, and the pacer begins above a third.
  So on a link whose buffer is smaller than that, a backlog does not give way.
- **Queues that are full both ways looked like a new route,** so a busy connection was replaced by a cold one. That is my reading of one night of 12.3 s after a tenfold fall. With a higher threshold four took 8.0 to 8.7.
- **A cap that is set by an overflow is often too low,** since the sender ran dry within the span. Until the link has been full at that rate, the cap rises by 8% a span in place of 2%.

## A cold relay

A connection that has never carried a segment needs nine round trips to fill the longest link. If the earlier night was too small to use a relay, that costs the incompressible night up to 0.7 s.
BBR keeps its window through idle time, so it happens once after a restart. Padding would hide it in the lab and gain nothing on a night of hours, so it was again not built.

## Each rule alone, on real nodes

The [rules](long-nights.md#what-each-rule-gains) had been measured alone only in the simulation. These are seconds on virtual machines of eight cores, with three nodes a site and one rule off at a time.
Two runs of one build differ by about 0.2 s.

| Rule | Night | With | Without |
|---|---|---|---|
| Each link shuffles a snapshot's runs | `incompressible` at a quarter of the size and rate, nights 2 and 3 | 11.2, 11.3 | 15.5, 15.6 |
| A link leaves a segment to one that has little to do | The same | 11.2, 11.3 | 11.7, 12.3 |
| A link takes no more than its share | The same | 11.2, 11.3 | 11.7, 11.4 |
| Recall | `exports` at half, with one link at a fortieth | 5.4, 5.4 | 47.9, 16.2 |
| A link leaves what another would bring sooner | The same | 5.4, 5.4 | 6.4, 5.7 |
| Pushes | `exports` at a quarter, the mean of four nights | 4.26 | 4.41 |
| The window covers the time at both ends | The same | 4.26 | 4.37 |
| A jammed link stops asking | `exports` after links ten times as fast, one run | 8.6 | 8.7 |
| Each site blurs needs | `exports` at a quarter | 4.26 | 4.22 |

The last three are within the noise. They stay for their cases in the simulation, which the lab has no workload for: nodes that take a second over a segment,
8.5 s against 9.1 after a tenfold fall, and many small snapshots from the farthest site.

## Long nights and backlogs

These ran on virtual machines of eight cores, at seed 3 unless one is named. The lab now sees a listing at most 0.7 s late on such a night, where it was 7 s.

    meshvault-lab night --rate 0.006 --earlier-rate 0.5 --spread 4m --timeout 25m

| Build | Night, s | Over the bound for the bytes sent | The slowest hosts |
|---|---|---|---|
| Before | 706 | 1.065 | media-00 |
| With the changes above | 673 | 1.056 | media-00, then media-01 at 477 s |
| The same with `--spread 1m` | 676 | 1.050 | media-02 |
| The same, and the far site's leader is killed at 180 s | 682 | 1.046 | media-00, then media-01 at 496 |
| A link asks further ahead while the site has a long queue; at seed 4 | 664; 664 | 1.052; 1.054 | media-00, then one at 446; 436 |

The target is 1.05. The links wait for the first hosts for 15 to 25 s, and have short gaps while segments are being compressed harder. In the second half they are full.

Twelve missed mixed nights, with `--backlog 12 --scale 0.125 --rate 0.125`, have a bound of 48.1 s, or 50.2 to 51.6 for the bytes sent. The newest snapshots alone, with `--skip 12`, have one of 47.0 to 47.4.

| | The last newest, s | All, s |
|---|---|---|
| History gets a twentieth of each link | 54.8 | 57.5 |
| About a tenth, in four runs | 54.8 to 56.5 | 55.6 to 57.9 |
| That, and asking further ahead | 54.2, 54.6, 57.2 | 54.9, 55.3, 59.9 |

History is mostly deltas in steps that follow one another, so it must end beside the newest snapshots and not after them. About three seconds still go on new connections after the heal.
The last local commit came after 3.3 s, against 3.0 on the same machine with `--earlier 13`.

A site that missed twelve nights of `databases --scale 0.1` took in 154 MB where one that kept up took 140, or 1.10 times. With links a tenth as fast it took 118 for 128, since its long queue gets the stronger coder.

## Why second nights were slower

Their data is larger. Databases grow by 6% a night and are dumped whole, so over 13 nights the nodes' CPU and the night both doubled. The rest was BBR's state from the night before: a pause that had come due,
or a trickle taken for the rate, which is probably what once cost a night of small files 2.3 s for its last megabyte.
