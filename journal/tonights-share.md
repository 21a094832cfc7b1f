# Tonight's share of a shared link

## The problem

Any queue of ten seconds counted as a backlog, and a backlog [makes way](changing-links.md#making-way). A real night's queue is hours long, so all of it made way.
Beside eight CUBIC flows it kept 18 to 27% of the links, and nine virtual hours took 1.65 times their bound.

Reading the code showed a second cause, which no benchmark reaches. A snapshot also counted as missed if the leader had not heard its offers. A new leader has heard none.
And a site takes no offers once 4 million names wait, which at Halvard is 256 GB, or the first hour of the farthest site's night.

## What is a backlog

| Option | Verdict |
|---|---|
| A longer time than ten seconds | No time is right for both a small firm and Halvard |
| Whatever was not offered | It has the second cause |
| Whatever was made while the link was down | Not built. A cut of an hour would make an eighth of the night give way, and a new leader knows nothing of it |
| Only superseded snapshots | Not built. After twelve nights, each job's newest needs most of the backlog's bytes |
| **Superseded snapshots, and what a snapshot lacks beyond its offers if it is a day old or builds on one that was missed** | Chosen. A new leader can tell it from the catalog |

## Half

Without any limit, BBR takes what it takes. I first saw the flows keep 44 to 50% in five runs, and nearly left it at that. In the sixth they kept 40%, and a router with a short queue left them 23%.

A sender that always shares a link never sees its rate. But while it sends nothing, the link's queue falls by its own share of a second in each second. So it empties its socket, and pauses for
most of the queue's time between two probes. Its rate over that share is the link's. Links of 5.4, 10.8 and 40 Mbit/s showed 5.2 to 5.4, 9.5 to 10.2 and 38 Mbit/s of payload.
Tonight's data then makes way as a backlog does, but only down to half of that.

| Not built | Why |
|---|---|
| Half of the highest rate so far | That was itself measured while sharing |
| Trains of packets | BBR paces them, and a process can't time their arrival |
| Behave as eight CUBIC flows | It fits only the benchmark |

These are `night --real 2m --scale 0.1 --nodes 3 --cubic 8` on real TCP, on six cores of a machine with a load of 100 to 270. Each figure is one run with 120 restores compared, but for the first try.
Alone, the night took 61 and 62 s without the limit and 62 s with it, and 68 s at seed 1 in the build before these changes. The limit was tuned on these seeds. Its run at seed 2 sent 6% more bytes, which I did not trace.

| | Seconds | The flows' share |
|---|---|---|
| 0cc2512b, at seeds 2 and 3 | 219, 217 | 73%, 73% |
| Only a real backlog makes way, at seeds 1 to 3 | 117, 99, 114 | 49%, **40%**, 48% |
| That, with a pause every second or three and a strict limit, at seed 2 | **192** | 69% |
| Seven pauses and then one in 100 round trips; the limit holds over 4 s. Seeds 2 to 4 | 124, 130, **139** | 52%, 54%, 57% |
| **Then one in 200; it holds over 8 s.** Seeds 2 to 4 | **111, 117, 120** | **45%, 49%, 50%** |

**The first try measured the link well and lost it.** BBR's share wanders. A strict limit cuts off its highs, each pause lowers its estimate, and it climbs back only slowly. It sank to 30%, far below the limit.
I did not separate the two causes.

Nine virtual hours at `--scale 0.7` took 8.76 h, or **1.01 times their bound,** with the first change alone. The flows had 50%, and 240 restores were equal. The model gives BBR exactly half, so it says nothing of the limit.

### Other conditions

Two sites with `exports`, one run each. The backlogs ran before the last change of the limit.

| | Without the limit | With it |
|---|---|---|
| The flows' share with a queue of a quarter of the round trip | 23% | **15%**. The first try left them 24%, and 47% once it took the median |
| Three flows on 10 Mbit/s, with the limit over 4 s | 41% | 43% |
| One flow; 32 flows | 23%; 69% | Not run |
| Eight flows beside a backlog of six nights | 76%, 71% | 73% |
| Beside twelve nights of `archives`, whose newest need all of them | 68% | Not run |

## A short queue

A trace at 40 Mbit/s, with a queue of 20 ms, showed that the pauses do come, and find the link's rate to within 5 to 50%. But the limit is never below the backlog's, and that did not fall.
It steers by the queue's excess over its aim, as a share of a step. In such a buffer that is at most a tenth, and CUBIC flows leave the buffer empty for much of the time.

So I also cut the limit by 3% a step while the buffer overflowed. That is the commit a5acfc4f. In the trace the limit then reached half, after a minute.
These are `night --workload bulk --scale 0.4 --sites 2 --nodes 3 --rate 0.04 --earlier 0`, with both builds running at once on ten cores of a machine at a load of about 200. Each is one run.

| | Without the cut | With it |
|---|---|---|
| `--queue 0.25 --cubic 8` on the seed that I tuned on, in turn, with a first version of the cut: the flows' share | 19% | 31% |
| The same on a new seed, at half the rate | 41% | 40% |
| The same on another, with twice the data | 30% | 32% |
| `--queue 0.25` alone; with 1% loss | 63 s; 64 s | 66 s; 67 s |
| `--cubic 8` with the standard queue | **36%** | **33%** |

**The gain did not repeat, and the night alone was 4% longer,** so I took it back. The last row is a miss of the 45% that the runs above met. I put it down to nights of 90 s, in which the sender takes about 15 s to find the half and may then use up 8 s of credit. That was a wrong guess.

## What stops it

These are the same command at `--rate 0.02`, which is 20 Mbit/s, on three cores of a machine at a load of 200 to 450. Each is one run with 96 restores compared. Some had a log line for each pause and for the limits.

### With the standard queue: the limit is as wide as the aim

| | Seconds | The flows' share |
|---|---|---|
| `--scale 0.15`, at two seeds | 75, 82 | 42%, 44.5% |
| `--scale 0.6` | 290 | 41% |

A night four times as long leaves the flows no more. In the trace of the second run, the sender took the link for 2,486 kB/s, where it carries about 2,400 of payload. Its 52% of that is 54% of the link, which leaves the flows 46% at best.
In a third of the readings the backlog's limit was higher still, and the higher one counts. The sender moved about 1,380 kB/s, or 57%. Single pauses had shown shares of 42 to 64%, and a median of seven such is no closer than some percent.

A night of 2.2x needs 45.5% of the link, and the flows must keep 45%. So the aim is a band of ten points, the limit is set two above its middle, and the measurement errs by about as much as is left.
I tried 49% in place of 52%, in two pairs of runs. The flows kept 46.5% and 52% with it, and 55% and 44% without. But the cores were so busy that the commits took 57 to 103 s, in place of 10, so those runs show nothing. It is the next thing to try on a quiet machine.

### With a short queue: the sender can't tell whose queue it is

With `--queue 0.25` the flows kept 41% and 37%. The trace shows the link's rate found to within 10%, and the half at 1,230 to 1,370 kB/s. But the backlog's limit stayed between 1,285 and 2,370, so the half never came into force.
That limit falls only by the queue's excess over its aim, and a buffer of 20 ms shows little.

A single flow fares worse: on 20 Mbit/s and 100 ms, with a buffer of 20 ms, it kept 0.2 Mbit/s. Tonight's data starts no probes until the queue is a sixth of the round trip, and a sender that has starved the other flow seems to be alone.

So I started the probes at a queue of 6 ms, and while the buffer overflowed held tonight's data to the limit without credit, even if it seemed alone. That is the commit "Hold tonight's data strictly to a backlog's limit while a short queue overflows".

| | As it is | Only the rule on seeming alone | The whole change |
|---|---|---|---|
| The single flow, Mbit/s | 0.2 | 0.2, 0.2 | **7.9, 4.3** |
| Eight flows' share | 37% | | **66%** |
| The night beside them, over the bound at half the link | 0.83 | | **1.61** |
| The night alone, over its bound | 1.05 | | **1.20** |

The runs for the empty cells had too little processor time to count.

**It trades one miss for two,** so I took it back. BBR overflows so short a buffer by itself, so a night that is alone makes way for its own queue. And under a strict limit BBR sinks far below the half, as in the first try above: 1.61 is about 3.2 times the night on a free link.
Meeting both aims there needs a sender that paces at half of the link without BBR's estimate. That was not built, and a cap is the remedy on such a link.

## What is left

- **The limit holds poorly where the router's queue is short.** The flows kept 15 to 41% there.
- Beside 32 flows BBR wins only 31%. More connections would claim the rest.
- The limit needs the kernel's count of unsent bytes, and one connection. Without Linux there is none.
- Nothing was run above 50 Mbit/s with the limit, or for longer than a few minutes.
