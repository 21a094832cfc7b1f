# Links that change, and links that are shared

## The problem

The [transport](transport.md) was tuned on links that never changed and carried nothing else. After a move from a LAN to long routes the next night took
over seven times as long, a backlog took most of a link from other traffic, and BBR's pause cost the longest link a twentieth of every night.

Unless a table says otherwise, its figures are single runs on virtual machines of 8 shared cores, where two runs of one build differ by up to 0.5 s.

## A new route

The kernel keeps a connection's least round trip for five minutes, and BBR's window follows from it. The old governor made that worse, since each restart of BBR
took the stale minimum back. Only a new connection forgets it. So probes have a connection of their own, where nothing queues, and three in a row that take far longer replace the bulk connections.
The calls on those are made again at once.

`night --workload exports --scale 0.3 --rate 0.15 --nodes 3`, seconds:

| The night before had | ab4c962 | Now |
|---|---|---|
| The same links | 8.3 | 8.4 to 8.8, in four runs |
| A LAN | **64.3** | 9.4, 9.8 |
| A tenth of the round trips | **8.8** | 10.0, 9.9, 10.3 |
| Ten times the rates | 10.6 | 9.6, 9.6 |
| A tenth of the rates | 11.8 | 10.8, 9.9 |
| The same links, but tonight 1% is lost | 9.1 | 8.9, 8.9 |

The third row is a loss. There the old connections would have done, and new ones need ten round trips to fill a link. A probe can't tell the two cases apart in time, and
the loss is under two seconds once, where the other case cost a minute. It was three to four until gateways probed every 1.5 s, and so had their new connections before the night began.

The scheduler must forget a link's rate with its route. While it kept the LAN's, it asked the slowest link for most of the night at once, and that took 12.7 to 19.1 s.

## BBR's pause

[Full links](full-links.md) has what later became of this cap.

Every ten seconds BBR all but stops for a round trip and 200 ms, to see the path without its own queue. A start-up also ends by draining that queue, and leaves no hole. So the sender now
restarts BBR after eight seconds, capped a little above the known rate. If the cap is reached with no queue, the link has become faster and the cap is lifted, so the same step after an idle time
finds a new rate. It is left out if the queue has not been empty since the last one, because the pause is then needed.

| `incompressible --scale 0.4 --rate 0.4`, three nights | Seconds | Mean |
|---|---|---|
| No governor | 12.7, 12.3, 12.9 | 12.6 |
| The old one: a cap on overflow, and a restart when the rate is forgotten | 12.0, 12.5, 12.1 | 12.2 |
| **That, and the capped restart** (7c1ba0d) | 12.5, 12.1, 11.7 | 12.1 |

Those nights are short and were bound by processors at first. A backlog of 1.4 GB on 200 Mbit/s and 250 ms shows it better: five holes and 64.0 s became none and 61.8 s. At full size on 32 quiet cores, six nights of
ab4c962 took 11.5 to 12.5 s with a mean of 12.0, and six of 5469738 took 11.5 to 11.9 with a mean of 11.6, though the scheduler changed between those too.
Without privileges, on several connections, three nights took 10.4, 9.6 and 9.3 s against 10.4, 9.2 and 9.4.

## Making way

| Option | |
|---|---|
| CUBIC for a backlog | Not built. With 0.01% loss, one flow gets under a tenth of the longest link even alone |
| Clamp the receiver's window | Not built. Each lost packet then stalls the link for a round trip, and BBR takes the clamp for the link's rate |
| Cap the socket's pacing rate | Not built, for that second reason |
| **Pace replies above the socket, by the delay of probes** | It works on any kernel, over any number of connections, and for each reply by itself |

The delay is that of the way there alone. A returning site sends and receives at once, and a round trip would make each direction yield to the other.

`night --workload exports --sites 2 --nodes 3 --rate 0.2 --backlog N --cubic 8`, on 200 Mbit/s. The share is over the whole catch-up, whose first seconds are fresh snapshots that don't yield.

| | 80 ms | 250 ms |
|---|---|---|
| The share of eight CUBIC flows, without yielding | 13% | 38% |
| With it, in a catch-up of one minute | 58% | 56% |
| In one of two minutes | 67% | 68% |
| Alone, 851 MB drain after a cut in, against a bound of 34.0 s | 36.5 s | 39.1 s, of which 3 are new connections |

On links of 500 Mbit/s and more, random loss alone keeps eight CUBIC flows under half, whatever the backlog does. That is by CUBIC's response function, and was not run.

Four first tries were wrong:

- **Probes measured the nodes as well as the link.** On a starved machine a lone backlog fell to its floor. The kernel's own round trip must now show the queue too.
- **The limit was found from the backlog's bytes alone.** Where fresh replies were most of the traffic, their queue drove it down to a crawl, and the backlog took seconds to climb back. It now counts
  all replies, waits until the rate has stopped growing, and never trails what is being sent by much.
- **Too little counted as backlog.** Most of a catch-up had been heard of while it ran, and little of it is queued at a time, so it passed for fresh. A link that stays busy now counts.
- **The floor followed the rate down,** to allow for a link that had slowed. In a fluid model, greedy flows then pushed the backlog to nothing.

## Each old mechanism alone

| | With | Without | |
|---|---|---|---|
| Padding on a new connection: a backlog drains after a cut, s | 10.5, 10.3, 10.6 | 10.5, 10.9, 10.5 | Deleted |
| A gateway for each direction: 1 Gbit/s both ways, one processor a node, s | 7.7, 7.8, 8.3 | 10.4, 10.9, 9.2 | Kept |
| The governor | See above | | Kept |
| Fresh replies pass old ones at the sender | | | Deleted with the scheduler that needed it |
