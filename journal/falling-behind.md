# Falling behind with 50 million names

The night of 50 million names had passed in 23.7 minutes. The index, the transport and the scheduler had all changed since, so I ran it
again, expecting a better figure. It would have taken over an hour. Four faults lay behind one another, and no test, drill or night of the lab had shown any.

All runs are `test/scale` with two sites of three nodes, 200 ms apart, on **four cores** and a virtual disk. Each was run once, and all but the last were stopped early.

| Build | Origin, names a second | Far site | Outcome |
|---|---|---|---|
| b69c7b6 | 100,000 | 10,000 to 17,000 once the origin was done | 8.8 million at the far site after 12 minutes |
| Small chunks found in each other's blocks (b1bcd0e) | 115,000 | 13,000 | No better |
| The accepting end's window opened (6949be9) | 120,000 | 70,000 | **A backup failed** after 105 s, and again in a second run |
| Writes wait for the index (dac4c77) | 37,000, falling | 30,000 | No failure, but about 25 minutes |
| Filters built 32 at a time (3495db9) | 73,000 | 71,000 | **11.7 minutes**, with the far site 19 s behind |

## The busiest thing was not the limit

The origin spent 3.4 cores on serving 10,000 names a second: half on looking up old names, and a quarter on compaction. So I removed the lookups.

| Option | |
|---|---|
| Load a pack's trailer into the cache of places, as Data Domain does with its containers | A merged pack has up to 131,072 entries, twice that cache |
| Merge the index's runs sooner | A lookup still costs 30 µs |
| **Look up one name in 32, and hash the rest of its block** | Needs no state, and proves itself. It expands a block that could have been passed on unopened |

The origin then sat idle, and the rate stayed the same. The change stays, since a restore of small files from an old store makes the same lookups, but **its gain was not measured by itself**.

## A window of 83 KB

With both sites idle, 57 requests were in flight and each took about seven seconds. `ss` showed the *requests* queued in the asker's socket, at
3.35 Mbit/s. I first took that for BBR having forgotten the rate, which had just been found for replies. But the figure never moved, and `snd_wnd` was 82,944.

A node can't know that a connection is from another site until the handshake is over, so it forces the buffer to 64 MB only then. That turns off
autotuning, which is what would have raised the window's clamp. So as root the accepting end kept its first window, and all that a dialler sends
crossed at 83 KB a round trip: offers, catalog records and lists of names. Segments go the other way, and 32 bytes of name for 64 KB of chunk had hidden it.
One more socket option fixes it.

## Nothing held writers back

Now the far site took its share of the processors, and a host gave up after 30 s. Its message blamed silence, and hid the error that the nodes had been
sending: no index was up to date. That message is fixed too.

I had thought that the commits' own waiting would bound the index's lag. But a commit that reaches the node that stored its chunks needs no index. Those hosts went
on writing, the one goroutine that indexes got ever less time, and the other hosts starved: one for 80 s, while the mean was 2.5 s.

| Option | |
|---|---|
| Let lookups wait longer, or report the site as busy | No failure, but the lag and the starving have no bound |
| **A write waits until its node has indexed what was waiting**, if that is more than one step | Costs nothing while the index keeps up. It waits at most ten seconds, and not at a node that is far behind after a long absence |

## One filter for each step

The rate then sank, with over 40% of the time in database lookups that the filters should have answered. A stack dump showed uploads of *new* names waiting for them.
To build a filter anew took the index's write lock, which a busy node holds nearly always. So it built about one filter a step, of 1,024, while all overfilled. It now builds 32 for one turn.

## What this taught

A figure belongs to its commit. And a run on too few cores is worth more than a comfortable one: the last two faults need a node that is short of processor time.
