# Replication for long nights and backlogs

## The problem

The [first scheduler](scheduling.md) was tuned on nights of five seconds. Longer runs of ab4c962 showed what those had hidden.

| Case | What happened |
|---|---|
| A snapshot of millions of chunks | Each check stopped at 262,144 names and began the diff again. A million took 67 s, and two million did not end in three minutes |
| Hosts write twice what the link carries | Every snapshot that had been heard counted as fresh, superseded or not, so all copies grew older without end |
| 5,000 missed small snapshots | 178 s, at most 32 at a time |
| A link falls to a fortieth | The night waited for its window: 21 and 47 s, against 11 to 14 with the link dead |
| A change of leader | It forgot all offers, and tonight's snapshots became backlog |

Each pending snapshot had a goroutine that polled the catalog, and the order was spread over four bands, two windows, a queue at the sender and the director's lock.

## The design

The aim is to keep every link busy, and within that to keep each dataset's newest copy young. All choices are now in `mesh/schedule`, which does no I/O.
Its order depends on what the catalog says and on bytes needed, never on what a leader happened to hear, so a new leader finds the same one.

### Which dataset

| Option | |
|---|---|
| The smallest need first, alone | Large hosts starve: their copies were 13 and 27 rounds old after 30 rounds |
| Fair queueing | Not built. By arithmetic, one host of 100 MB among ten of 10 MB waits 5.5 rounds, since each small one may take as much as it does |
| Deadlines | Not built. Under overload all are overdue, so a tiny host waits a whole round |
| One turn a round | A tiny host's copy is 23 s old, and tonight waits for a catch-up of days: 45 times its bound |
| **That, and a snapshot that is small beside the round joins it at once** | At most 2.75 rounds, and 1 s for the tiny host |

Such snapshots may lengthen a round by a quarter, which is what keeps the worst age under three rounds.

A snapshot that is superseded makes way until a quarter of it has been asked for. I first let the newer one start beside it after two seconds. Both then
fetched twelve nights' changes against the same old base, and a site that was behind took 1.56 times the bytes of one that kept up. Now the newer one waits.

### A dataset's history

Fetching the newest first costs bytes, since each older snapshot then needs the values that were overwritten later. But those are still in the snapshot from before the
cut. With both neighbours as bases, a value crosses once whatever the order, so the order can be the one with the fewest steps.

Twelve nights of `databases` at scale 0.1, in segments of 4 MiB before encoding (`go test -run - -bench History -benchtime 1x ./internal/mesh/replicate`):

| Order | Deltas, MB | Names, MB | Steps for n nights |
|---|---|---|---|
| Kept up | 111.3 | 2.4 | |
| Backwards, against the newer neighbour | 124.8 | 2.5 | n |
| Backwards, against both | 115.0 | 3.2 | n |
| **The middle of each gap first, against both** | 115.1 | 3.4 | log n |

I had expected halving to cost more, since it describes each edit at several levels. For `mixed` all four are within 1%.

Real runs stayed at 1.2 times, because a site that keeps up gets its deltas in offers, which are cut by compressed size and so are twice as long. That alone saves 7%.
Wants are now cut the same way where the files share chunk boundaries. Where they share none, as with media, a chunk counts at its full size, which also puts its snapshot in the right place.

### Large snapshots

A plan or a check now stays alive as a goroutine between its pages. A request still says where its page starts, so a lost walk is only made again.
That left the gate's last check, which was 47 of 81 s for four million chunks. The index keeps its latest 890,000 names in memory, and beyond those each lookup
read a block of its own. The gate's batches now double up to 262,144 names, and are sorted before they are split.

### Offers

The receiver used to be the only one to remember an offer. Now the node that made it keeps it until its backup ends, and sends from a cursor. Each reply
carries an epoch and says whether there is room, so one mechanism covers a full queue, a cut and a new leader. They are not on disk: a plan finds what a restart loses.

## What each rule gains

The simulation in `mesh/schedule` runs four real schedulers on the standard mesh. Each rule was switched off alone. Times are multiples of the links' bound.
**None of them changed the long mixed night**, which took 1.001 times its 674 s throughout: with a deep queue at every link, any order fills them.

| Rule | The case that needs it | With | Without |
|---|---|---|---|
| Each link shuffles a snapshot's runs | 2 GB from the farthest site | 1.06 | 2.04 |
| Each site blurs needs by a fifth | 400 small snapshots from there | 1.07 | 2.04 |
| A link leaves a segment to one that has little to do | The same | 1.07 | 1.14 |
| A link takes no more than its share of what is left | 2 GB from there | 1.06 | 1.10 |
| Requests are paced | The same | 1.06 | 1.09 |
| Recall from a very slow link | A link falls to 5 Mbit/s, against the night with it dead | 1.03 | 9.4 |
| A link leaves what another would bring sooner after all its own work | The same | 1.03 | 1.07 |
| An unused slow link is tried every ten seconds | It has recovered | 1.01 | 1.03 |
| The window covers the time spent at both ends | Senders take 1.1 s a segment | 1.04 | 14.6 |
| Sizes are corrected by how they turned out | Deltas a sixteenth of their guess | 1.01 | 15.7 |

These were removed, since the cases that they served pass without them: scouts and standing aside, the second window and the sender's two queues, the
window's stretch, the cold window, the ageing turns, and the budget for a history's width.

## Recall went wrong three times

The simulation passed each time, and a run of real nodes showed the fault. The second and third now have cases in the simulation.

| Seen | Cause | Rule |
|---|---|---|
| 16% more bytes when all links fell to a quarter | The first link to be found slow gave its whole window to others that were only believed fast | Go by what is arriving on the other link now, and recall one segment at a time, the last asked for |
| 1.43 bytes for each that was lacking, at 200 kbit/s | Where a segment takes 40 s, the usual differences between links passed for a slowdown | The other link must be eight times as fast. The window is also no longer at least two segments |
| One link of three idle for most of a long night | It had stalled once. Its trial segments were recalled after 3 s, and needed 7 | Only what a fetch has itself shown is a reason to recall it |

## Fewer hands

Whole chunks are stored by the gateway that takes them off the link, which spares a hop. Deltas are small and laborious, so they still go on to other nodes. No segment
waits for its pack. Snapshots that have all arrived share a flush, at most two seconds apart while the links are busy, and at once when they are not.

## Measured
