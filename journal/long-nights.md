# Replication for long nights and backlogs

## The problem

The [first scheduler](scheduling.md) was tuned on nights of five seconds. Longer runs of ab4c962 showed what those had hidden.

| Case | What happened |
|---|---|
| A snapshot of millions of chunks | Each check stopped at 262,144 names and began the diff again. A million took 67 s, and two million did not end in three minutes |
| Hosts write twice what the link carries | Every snapshot that had been heard counted as fresh, superseded or not, so all copies grew older without end |
| 5,000 missed small snapshots | 178 s, at most 32 at a time |
| A link falls to a fortieth | The night waited for its window: 21 and 47 s at a quarter of the size and rate, where it now takes 10 |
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

A site that keeps up does better than the first row, at 103.2 MB, because offers are cut by compressed size and so are twice as long. Wants are now cut that way
too where the files share chunk boundaries, which brings halving to 111.6 MB, or 1.09 times with the names. Where they share none, as with media, a chunk counts at
its full size. Real runs still take 1.19 times. In those the heal falls on a night, so some snapshots are begun and then superseded. I did not show that this is all of the gap.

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
| Requests are paced ([since deleted](full-links.md)) | The same | 1.06 | 1.09 |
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

A remembered rate also misleads. After a LAN became the standard mesh, one link took most of an `exports` night into its window, which then lasted 17.2 s against the usual 8.8.
A link now forgets its rate when its round trip doubles, and stops asking while ready bodies arrive far too slowly. Together those gave 11.0 s. Before a plain tenfold fall it made no clear difference: 9.2 and 9.0 s.

## Fewer hands

Whole chunks are stored by the gateway that takes them off the link, which spares a hop. Deltas are small and laborious, so they still go on to other nodes. No segment
waits for its pack. Snapshots that have all arrived share a flush, at most two seconds apart while the links are busy, and at once when they are not.

## Measured

All are single runs at seed 3. They include other changes of the same days, to the store, the links and the coders.

Long nights ran on virtual machines of eight cores, and their restores equalled their sources:

    meshvault-lab night --seed 3 --rate 0.006 --earlier-rate 0.5 --spread 4m --timeout 25m --verify one

| Build | Night, s | Over the bound for the bytes sent | Median host, s | The two slowest hosts |
|---|---|---|---|---|
| ab4c962 | 728 | 1.08 | 547 | media-05 at 728 s, web-06 at 721 |
| Now, two builds | 709, 699 | 1.06, 1.06 | 168, 151 | media-00, and then one at 473 or 500 |
| With `--spread 1m` | 697 | 1.055 | 70 | media-02, media-04 at 619 |
| The far site's leader is killed at 180 s | 715 | 1.07 | 154 | media-00, media-01 at 492 |

That misses 1.05. The links wait for the first hosts, a last segment takes 7 s, and the lab sees a listing up to 7 s late.

| Case | ab4c962 | Now | Where |
|---|---|---|---|
| Twice what the link carries, in rounds of 20 s: the oldest copy; the tiny host's | 138 s; 189 s, and growing | 42 s; 6 s | `test/overload` |
| 1,000 missed snapshots, 250 ms away | | 8.3 s | `test/scale -missed`, a busy machine |
| A million chunks; ten million | 67 s; | 10.7 s; 107 s | The same, on two machines of eight cores |
| A link falls to a fortieth; is dead | | 8.1 s; 10.1 s | 32 cores |
| Twelve missed mixed nights, at a quarter of the size and rate: the last newest; all | | 51.7 s; 55.8 s, of a bound of 48.0 | 32 cores |

That drain is 1.16 times its bound. Three seconds go before the links are full, and four on the histories of the last datasets, whose steps follow one another.

Short nights on 32 quiet cores, whose restores were not checked. Each figure is one run:

| Night | Last, s | Last commit, s | Nodes' CPU, s | Slowest host |
|---|---|---|---|---|
| Mixed | 5.8, 5.6, 4.9, 4.9 | 3.6, 4.0, 3.1, 2.7 | 86 to 99 | media-00 or web-00 |
| With a node killed at the peak; the far site's leader | 6.1; 6.4 | 3.2; 3.5 | 92; 103 | web-08; media-00 |
| While collection runs | 5.4 | 3.1 | 111 | db-00 |
| Databases | 3.8, 4.0 | 3.2, 3.3 | 74, 79 | db-00 |
| Small files | 2.2, 1.7 | 1.5, 1.1 | 32, 22 | files-00 |
| Incompressible | 11.8, 11.8 | 1.9, 2.1 | 79, 83 | media-00 |

Second nights of the same runs took 6.0, 4.7 and 2.7 s for mixed, databases and small files. Databases and small files end about 0.6 s after their last commit, of which an offer, its request and
the reply are 0.4 s. [Pushes](push.md) later saved a round trip of that.
