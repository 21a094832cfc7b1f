# A review of replication: where it could stall

## The problem

Gateways, quiet connections, four bands and guessed sizes were all added for speed, within a short time. This review asked
only what they do to two promises: sites agree soon after a heal, and no snapshot starves. Unless it says otherwise, each
fault below has a test that fails at b4d24dd. None could lose data. The race detector found nothing.

## Faults

| Fault | How it showed | Fix |
|---|---|---|
| Only the second band that had work got a tenth of a link | Of 1,000 segments the fresh, newest and backlog bands had 900, 100 and 0 | Each band keeps its own credit for those behind it |
| Patience was reckoned from the learned rate, which a first delivery of 200 bytes sets | A sender that hung would have been given 6 h 24 min | Patience assumes at least 128 KiB/s |
| One tiny segment that moved far more than expected made its flow's yield unbounded | The property test found a patience of hours for one segment | A yield is at most 8 |
| A gateway that could not reach the other site, while its leader could, kept the link | Nothing arrived in the test's 30 s. Each segment had two timeouts ahead of it | It refuses at once, and the next node is asked |
| A sender was left only if it was unavailable | One that answered with errors was asked 16 times for 8 segments | Errors and timeouts turn the link too |
| Probes watch one node, but a second try goes to another, on a connection without pings | A plan stayed on a paused node past the test's 30 s. Its limit was two minutes | A call that lasts 3 s has its own node pinged. Tries with no holder in reach no longer count, so a heal does not begin at a random node |
| A dataset's newest snapshot had one try in its own band | After that it waited for an older one that hung | It keeps its band for as long as it is the newest |
| A snapshot that had failed still counted as running | `hurry` said yes and started nothing until the whole history had been tried | It is free as soon as its try ends |
| A history was sorted for each run, and searched for each failure, under the leader's lock | 3.5 s for 100,000 snapshots of one dataset (`BenchmarkALongHistory`) | A heap: 0.08 s |
| Among four sites of three nodes, two sites had one gateway for two links | By counting | The places are the rounds of a tournament |

One more was found by reading, and has no test or measurement. A cut-off leader chose a base for every pending snapshot every 3 s.
It now chooses one only for a check, and pauses a second longer for each 10,000 snapshots. A site that comes into reach ends the pause.

The scheduler's tallies never drifted, in 1,000 random histories of all its operations.

## A line of small deltas used a ninth of a link

A test of rate caps found 57% of a cap in use. My guess was that the cap was charged the worst case of a flow whose
yield is unknown. Charging it the probable size changed nothing. The cause was the window. Once a flow's two scouts have left, its
third segment counts as 4 MiB, fills the window, and keeps the next flow's scouts out. The link then learns the low rate that results.
That needs flows that arrive one after another with no yield to inherit, as each dataset's newest does after a cut.

In simulation, on a link of 25 MB/s: flows of ten segments that move a sixteenth of their guess, and then one of noise.

| Option | Link used | Then in flight, MB |
|---|---|---|
| As it was | 11% | 29 |
| The worst case fades with good experience, down to half the guess | 14% | 42 |
| The same, down to a quarter | 94% | 210 |
| Such segments stand aside for other flows' scouts, until their yield is known. Kept | 100% | 25 |

Fading buys the link back only by letting noise clog it for eight seconds, which the worst case exists to prevent. Standing aside has a
smaller price: more scouts go at once, so when flows of deltas and of noise alternate under a cap of 5 MB/s, 30 MB were
in flight at the most where 13 had been. The cap's average held at 1.00. The manual had promised that only one segment could
start at full speed, which was untrue before as well, and now says so.

## Hurry

A hurried snapshot was only in the leader's memory. Telling every node would outlast an election but not a restart, and a table
of its own would need a new command in the site's log. The catalog's settings already do this, so each site keeps one, with
the last 64 IDs. Those that have arrived drop out at the next `hurry`.

## Speed

`exports` at a quarter of its size and 0.4 of its rate, on four cores of a very busy machine, two runs of four nights each, in turn.
Before: 3.6 to 6.0 s, with a median of 4.4. After: 3.8 to 7.6 s, with a median of 4.2. The noise is larger than any difference.

## What is left

A leader that alone can't reach the other sites stops its site's replication, and the catalog's exchange, until that ends or another
node leads. Nothing makes it step down.

In the lab's `--backlog 6` run of the same workload, on the same busy cores, the night after the heal took 16.0 s before, and 11.3 and 13.3 s
after. The backlog drained in 21.8 s before, and 20.8 and 21.7 s after, against a bound of 15.6. That night is still three times a quiet one.
The links into the returning site took some four seconds to fill, and the rest has not been traced.
