# Filling a long link quickly, and finishing it cleanly

This is how the transport came to be. [Links that change](changing-links.md) has what later replaced the padding, and removed BBR's pause.

## The problem

The scheduler's simulation promised 1.04 of the bound for 1 GB of noise. The baseline took 16.5 and 17.5 s against a
bound of 10. The lab's timeline of each link showed two faults that the simulation's links did not have: five seconds
to reach full rate, and a tail of up to three seconds in which one connection trickled.

## The start

`ss` showed every connection still in BBR's start-up after three seconds. The window began at three segments, and a new
connection needs seven round trips for its first mebibyte. The scheduler read that as a slow link and kept the window
at three, and each next segment went to another cold connection. So 18 connections warmed up three at a time.

| Option | Outcome |
|---|---|
| Warm the connections with padding when they open | Not built. It would make even a first night fast, but sends 18 MB of nothing on every link after every restart or cut. |
| A window of one segment for each connection, until the link has carried 60 MB (e72fe45) | 19.0 s became 14.1 s on a busy machine. Kept. |

Connections stay open, and BBR keeps its estimate through idle time, so only the first large night pays.

## The tail

With a queue of one round trip, 18 BBR flows overflow it, and one of them can end up at a tenth of the others' rate. The
last two segments of one run took 4.9 s each where the rest took one.

Each node now tracks its connections' rates and gives a segment to the one that should finish first. A lone straggler is
also asked for again on an idle connection. That needed three tries:

| Rule for asking again | Bytes sent |
|---|---|
| Whenever a faster connection is idle and no new work has come (e72fe45) | 3.7% more on the incompressible night |
| Only among a link's last segments (8cc578f) | 496 MB where zstd needs 366, on links a tenth as fast: the rates that it trusted were an earlier night's |
| Only if it is the node's one busy connection, and the idle one has overtaken it (deea1f6) | 400 MB on that night |

Cancelling a request does not take back what is already in the sender's socket, so every needless rescue costs a whole segment.

## A link that slows down

The first timeout for a fetch was a few times its expected duration. When the links were made ten times slower between
nights, fetches timed out with most of their bytes delivered, their nodes were shunned, and the night sent 290 MB
instead of 183. A timeout cannot tell slow from dead, and the connection's own pings can. The timeout is now a
backstop of 20 s and more, and a delivery that is far too late halves the rate at once.

## What is left

Two further runs took 13.3 and 13.9 s. The origin's links were full from the first half second. About 1.8 s go before the
two relaying links into the farthest site are full, because a cold connection to the relay and a cold one from it come
one after the other. Another 0.5 to 1 s go on last segments that landed on slow connections. Segments keep to the pair of
nodes that the origin's upload chose, so those of one slow pair cannot move to an idle one. Splitting a last segment over
all of a link's connections has not been tried.

## One connection in place of eighteen

All the above treated symptoms. The lab's counters showed the cause: with links a tenth as fast, **40 to 70% of the packets
into the farthest site overflowed the queue**. Eighteen BBR flows, each idle between segments, each believed in the rate that
it had had alone. One flow would find the rate, keep the queue short, and deliver segments in order, so a last segment would
have the whole link. That needs one node at each end to carry the link, and so two more hops on the local network.

The first try was worse. These are single runs of the incompressible night on 8 busy cores, with a bound of 10 s. The last
three rows are at half the size and rate.

| Connections | Window, round trips | First night, s | Later nights, s | |
|---|---|---|---|---|
| 1 | 2.5 | 14.4 | 15.6 | Holes everywhere |
| 4 | 2.5 | 13.7 | 12.8 | |
| 1 | 5 | 14.0 | 13.4, 13.0 | Solid, but the relays began 1.5 s late |
| 3 | 4 | 12.7 | 14.9, 12.9 | One crawling tail |
| 1, with paced requests | 4.5 | 12.8 | 12.4, 12.2 | Kept (0fb7638) |

The wrong guess was that the window could stay. On one connection a lost packet holds back every later segment for a round trip
or two, so the leader heard nothing, asked for nothing, and the sender ran dry. But a deep window made all three sites ask for
the same first 30 MB, and there was nothing to relay until those had passed. Spreading the requests over time fixed that.

On a quiet 32-core machine, e4ce824 against 3a171fc, three runs of two nights each, in turn:

| | 18 connections | One |
|---|---|---|
| Incompressible, s | 13.3, 12.3, 13.8, 13.9, 13.1, 12.7 | 12.3, 12.9, 12.9, 12.5, 12.2, 12.4 |
| Mixed, s | 8.9, 6.9, 7.4, 11.2, 6.7, 6.8 | 6.2, 6.8, 6.6, 6.6, 6.5, 5.9 |
| Nodes' CPU on the incompressible night, s | 159 to 174 | 155 to 169 |

The two hops don't show in the processor time. Other changes lie between those commits, so a few seconds could hide.
With slow links, overflow fell to 0 to 2% once BBR had learned the rate.

**What it costs.** A link can't be faster than one node. A new connection needs some four round trips more to reach its rate
than eighteen did. Without root or a raised `tcp_wmem` a link needs several connections after all: one run with nine took 14.4 and
13.2 s, against 13.3 and 13.6 s for one on the same busy cores. And BBR's pause, below, now stops the whole link.

## BBR's pause

Every ten seconds BBR sends almost nothing for 200 ms and a round trip, to measure the path. On the 250 ms link that is a hole
of 0.6 s, or 6%. A flow that has been silent for ten seconds skips the pause that is due, so data connections now carry no pings
while idle, and a night's first ten seconds are whole. Rotating among three connections would avoid every pause. It was not built:
each would have to find the rate while another drains, and it would cheat other traffic of the measurement that BBR relies on.

Warming new connections with padding was dropped again. It sends 300 MB over the mesh after each restart or cut, to gain a second once.

## A start-up that never ends

On separate machines, connections were still in BBR's start-up after 5 GB, and sent 10 to 13% of their bytes again. BBR leaves it after three round trips without
growth, but counts none in which the sender ran dry. A busy node can't feed bursts at 2.9 times the link's rate, so it runs dry in every one.

The sender now applies that rule itself: if the rate has stopped growing and over 4% is lost, it caps the socket at 1.05 times the rate. Data then backs up, BBR
leaves the start-up, and the cap is lifted. It needs no privilege. Losses alone don't set it off, or a lossy path would be held at the rate of its first megabytes.

| | Before | After (fb88c3a) |
|---|---|---|
| Packets that overflowed on three nights: `incompressible`, `--scale 0.4 --nodes 3`, six cores | 4.9, 9.5, 4.0% | 0.8, 0.4, 0.0% |
| Those nights, s. Processors were the limit, and others' load varied | 6.9, 5.9, 8.8 | 9.3, 6.8, 7.6 |
| Bytes sent again on separate machines | 10 to 13% | 1.5 to 3.6% |
| Two nights with 1% loss, `--scale 0.25 --rate 0.25`, at dc52415 and 34f5e89, s | 14.4, 12.9 | 13.6, 12.4 |

So it saves packets. That it saves time has not been shown, beyond the noise of single runs.

## Without root

Nodes without `CAP_NET_ADMIN`, and with the default buffers, on one link of 600 Mbit/s and 80 ms: `--workload incompressible --scale 0.6 --rate 0.6 --sites 2 --nodes 3`.
The bound is 8 s. Longer links at their full rates were not measured.

| Three nights | Seconds | Packets that overflowed |
|---|---|---|
| Root, one connection | 9.1, 9.6, 9.2 | 0.9, 0.0, 0.0% |
| Unprivileged, several | 9.7, 9.0, 9.0 | 13.6, 10.0, 7.8% |

## A cancelled call's connection

Inside a site a call is cancelled by closing its connection, and the next call pays for a handshake. Calls that lose a race against another node are cancelled
most when the site is busiest. Their replies are now awaited for a second and thrown away, so the handler also learns of a cancellation a second later.

With 32 nodes and 200 hosts on two cores, cancellations closed about 800 connections in place of 2,200, but dials only fell from 12,400 to 11,400, and neither night finished. Most closings
there are calls that time out, which this leaves alone. With 40 nodes on six cores, cancellations had caused only 3% of the dials.

## A rate that BBR forgets

In one night the link from hamburg to newark, warm and with work waiting, rose from 1% to 11% of its rate in 8 s. That is BBR's steady probing, a quarter in eight round trips.
Two of about 90 timelines of warm links looked like that. On separate machines `ss` showed an estimate fall from 71 to 28 MB/s.

BBR ignores samples taken while the sender has little to send, but their round trips still age its filter. The first sample that does count then replaces all it knew.
My first try to provoke that, with a dense trickle and 0.01% loss, never did in 56 tries. A sparse trickle with 0.3% loss did in 22 of 32, so the sample is probably that of a packet sent again.

| Option | |
|---|---|
| Open a new connection | Two round trips and a whole slow start, and the requests under way must move |
| Keep trickles off the connection | A night's last segments are a trickle |
| **Switch the socket to Reno and back** (d2fd9fe) | BBR starts up again from the window that it has. It needs no privilege |

The sender does that before a reply, if the rate is under 0.6 of the best and round trips show no queue. With a queue, others are using the link and the lower rate is right.

One TCP connection on a shaped link of 200 Mbit/s and 140 ms sent 72 MiB after each 4 s of trickle:

| | Rate remembered | Rate forgotten |
|---|---|---|
| Before, s | 3.2 to 3.6 | 5.9 to 9.0, in 10 tries |
| After, s | 3.2 to 3.6 | 3.5 to 4.3, in 12 tries |

Whole nights, before and after, ran side by side on six crowded cores:

| | 41a8de6, s | 778a789, s |
|---|---|---|
| `mixed --scale 0.125 --rate 0.125 --nodes 3 --loss 1` | 5.8, 9.0, **22.4**, 6.4, 5.6 | 9.3, 8.5, 7.1, 5.8, 5.6 |
| The same at `--rate 0.5` | 5.0, 7.7, 5.6, 4.9, 5.6, 5.8 | 2.9, 5.8, 5.7, 4.8, 5.2, 5.8 |
| Without root, `incompressible --scale 0.25 --rate 0.6 --sites 2 --nodes 3`, ten nights | 3.9 to 5.9, median 4.2 | 3.9 to 4.4, median 4.0 |
| The same at `--scale 0.4`, four nights | 6.0 to 6.6 | 6.3 to 6.5, and 8.0 |

In the night of 22.4 s one link fell from 57% of its rate to 5%, and had 17% after 20 s. So the change removes rare long nights, and leaves the usual one as it was. Without root about a fifth more packets overflowed.
It may explain the link that [sat at 3 to 6 MB/s](scheduling.md#a-window-that-starved-its-link) on separate machines, but no `ss` output of that was read.

## A run-up after a cut

After a heal the 250 ms link is full at 3.2 s, and in a quiet night at 0.5 s. That difference is nearly all of what a returning site loses on a night of five seconds.

| Option | |
|---|---|
| Eight connections for the first segments | Not built. It would gain three round trips at most, and could end the lasting connection's start-up at an eighth of the rate |
| Call a site in reach once it accepts a connection | Not built. It would gain one round trip, but a paused node accepts connections too |
| **The gateway asks for 200 KiB of padding as soon as it has connected** (e25f144) | The links filled 0.2 to 0.45 s sooner. Fresh snapshots took 7.3 s on average in seven heals, against 7.6 in six, which is within their noise |

A node of an earlier version refuses the call, and nothing else changes.

## A gateway for each direction

On two-core machines a returning site's gateways moved 56 to 104 MB/s each way and its other nodes about 30, since its own backlog leaves while the others' comes in. The directions
had separate connections already, so they now take different nodes where there are enough (733b867). This rests on those counters: one machine can't show a gain.
Taking the gateways off encoding and storing too was not built, as it would leave five of twelve nodes for that work.
