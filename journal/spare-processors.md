# Savings follow the links' queue

## The problem

The [first rule](coders.md#when) compared a site's processors with its links' rate, and turned all savings on or off. It charged every byte on the links for a coder, though most are media that need none.
So 48 cores behind 100 MB/s saved nothing, with 43 of them idle. The lab hid that: each of its four sites counts all of the machine's cores as its own.

The rule also needed the rate within a second, for which it had peaks, a trial, paced offers, a budget for pushes, held checks, and news of other sites' links. All of those are gone.

## The rule

A saving is made if the links' queue, in seconds, times the spare share of the processors, exceeds its cost. Opening a changed file costs 0.1 and the strong coder 0.4.
An eighth always counts as spare, which is the share of turns that a node gives to other sites' work. The strong coder now waits for such a turn, behind the site's own backups.

The queue is the bytes owed, over what the links carry **while they are busy**. Each body tells how long it was on its link, so slow nodes leave gaps and do not make a link seem slow.
The same gaps guard the link. Coders may keep it waiting for as long as they have saved it, and for a thirty-second of its busy time. Beyond that it is asked for plain bodies.

| Option | Why not |
|---|---|
| Only idle processors | Not built. A short night's first seconds are busy, and that is when its compressible hosts cross |
| Senders recode offered bodies while they wait | Not built. In a long night those have left memory before they are asked for |
| Coders on threads of low priority | Not built. The library starts goroutines of its own, and a starved thread holds up Go's collector |

One exception remains: a quiet site opens changed files without a queue, so that a lone compressed dump costs what a plain one does.

## Measured

Each mesh had 16 quiet cores and three nodes a site, at seed 21. A rate of 0.083 gives as many cores for each byte as 48 a site on the standard mesh. These are second nights, with a sample of restores checked.
The first rule counted four times the cores that it had, so it was on. On the real machines it would give the row without savings.

| Night | Savings | WAN, MB | Night, s | Nodes' CPU, s |
|---|---|---|---|---|
| `mixed --scale 0.3 --rate 0.083` | All, forced | 381 | 14.5 | 58 |
| | **The rule** | 385 | 14.2 | 57 |
| `mixed-gzip`, the same | None | 417 | 16.0 | 43 |
| | Opening alone | 341 | 13.2 | 63 |
| | All, forced | 309 | 11.9 | 85 |
| | The first rule | 340, 309, 310 | 12.8, 12.6, 12.4 | 85 to 90 |
| | **The rule** | 321, 333, 325 | 12.2, 16.8, 12.9 | 80 to 91 |
| `databases-gzip --scale 0.5 --rate 0.083` | All, forced | 34 | 3.0 | 35 |
| | The first rule | 52, 36, 36 | 3.6, 3.4, 3.5 | 36 to 39 |
| | **The rule** | 60, 61, 55 | 3.5, 3.7, 3.4 | 29 to 32 |
| `mixed-gzip --scale 0.5` at full rate | None | 676 | 3.2 | 33 |
| | The first rule | 675 to 679 | 5.0, 3.6, 3.8 | 38 to 45 |
| | **The rule** | 674 to 676 | 3.6, 3.6, 3.5 | 37 to 39 |

The last seconds of a queue go without savings, which shows in nights this short. The databases' links need under two seconds, so their extra bytes cost no time.

## What went wrong

I deleted the lowering of all links' rates along with the first rule. The first night after a twelvefold fall then took 27 s for 16. With it restored, `mixed-gzip` still took 25.4, 17.7 and 14.4 s for 12.5 to 13.2.
It took 25.3 with all savings forced and 15.9 with none: a window grows to cover the coders' time, at yesterday's rate, and so the slowest link was asked for 20 s of work. The paced offers had hidden that.
So a link whose busy rate is under half of what is remembered now takes that rate. The table above is from before this change.

Doing that at every body was wrong too. On an overloaded machine one link carried a fifth of what another did, probably since small bodies' delays kept its rate low. It is now done once, and by large bodies alone.

The mended rule first ran on a machine with a load of six to fourteen times its cores, once for each row. So these show no more than that the long stall is gone:

| Night | The first rule, s | Now, s |
|---|---|---|
| `mixed --scale 0.2 --rate 0.04 --earlier-rate 0.5` | 23.3 | 23.3 |
| `mixed-gzip --scale 0.1 --rate 0.017 --earlier-rate 0.25` | 21.7 | 24.8 |
| `exports --scale 0.1 --rate 0.02` with one link at a fortieth; dead | | 31.7; 28.5 |

A long night there, `mixed --scale 0.5 --rate 0.003 --earlier-rate 0.5 --spread 1m`, took 734 s, or 1.084 times the bound for its bytes. That misses 1.05, and still corrected the rate at every body.
Each link into the far site stood idle for 16 to 25 s, all within the first 210 s, and twelve fetches failed or were recalled. I did not find the rest, nor run the first rule beside it.

## On a quiet machine

The first rule (d8103728) and the mended one ran in turn on 32 cores, three times each, with a sample of restores checked. The later build has that day's other changes too. Every run is shown.

### After the links slow twelvefold

This is `--rate 0.083 --nodes 3 --nights 2 --idle 0s` at seed 1803. The two fleets ran side by side, on 16 cores each.

| Fleet | Night | Rule | Seconds | WAN, MB | Nodes' CPU, s |
|---|---|---|---|---|---|
| `mixed-gzip --scale 0.3` | 1 | First | 13.4, 14.2, 13.8 | 340, 373, 368 | 87, 66, 72 |
| | | **Now** | 14.3, 12.9, 13.0 | 333, 349, 352 | 83, 76, 83 |
| | 2 | First | 12.6, 13.1, 12.9 | 318, 331, 318 | 83, 92, 86 |
| | | **Now** | 13.5, 12.8, 12.9 | 338, 334, 334 | 82, 80, 81 |
| `databases-gzip --scale 0.5` | 1 | First | 5.1, 7.8, 6.5 | 42, 124, 112 | 48, 22, 25 |
| | | **Now** | 4.6, 4.3, 5.1 | 63, 66, 64 | 33, 31, 36 |
| | 2 | First | 4.1, 3.8, 4.0 | 38, 52, 36 | 45, 41, 42 |
| | | **Now** | 3.8, 3.6, 4.1 | 64, 63, 66 | 35, 31, 33 |

The stall is gone. On the second night the mixed fleet sends 5% more bytes and the databases two thirds more, in the same time.

### A first backup at full rate got worse

The night that fills an empty mesh took nearly twice as long. These are seconds until `mixed --scale 0.3` is listed everywhere, at seed 1811:

| | Seconds |
|---|---|
| The first rule | 5.1, 4.7, 5.3 |
| **The queue as measured** | **8.9, 9.6, 9.5** |
| That, with the strong coder's cost in `savings` set out of reach | 4.5, 4.3, 4.7 |

The first two rows are the first nights of [these runs](steady-collection.md#an-ordinary-night-before-and-after). Each whole run cost the machine 551, 504 and 506 s of CPU before, and 606, 631 and 640 now.
The third ran on another such machine, with `--earlier 0`. It sent 609 MB, for which the links need 1.85 s, and its nodes took 35 to 37 s of CPU.
The first night of `estate --scale 0.12` went from 5.5, 3.7 and 3.7 s to 5.1, 4.5 and 5.3. That of `images --scale 0.3` went from 4.2, 4.1 and 4.3 to 4.3, 4.2 and 4.4.

So the strong coder runs in a night that the links do not limit, and the guard on the links' gaps does not stop it in time.
The first guess was that the lab's four sites each count the same idle cores. A trace showed none idle. The first bodies had crossed at 1 to 2 MB/s, so the queue seemed to be 42 to 161 s long.

**A queue now counts for no longer than the work has lasted.** These are single runs on a machine with other work, at seeds 501 to 503:

| | First backup, s | `mixed-gzip` after the links slow twelvefold: first night; second |
|---|---|---|
| The first rule | 4.3 | |
| The queue as measured | 7.7, 7.3 | 18.9 s and 374 MB; 11.9 s and 300 MB |
| That, with no busy processor counted as spare | 4.3 | Not run. A node that can't see its idle time would never save anything |
| **No longer than the work has lasted** | **4.4, 4.4** | 14.0 s and 364 MB; 12.3 s and 313 MB |

It costs a long night at most its first three seconds of the strong coder, and this short one 4% of its bytes. The other figures in this entry are from before that change.

## What is left in a night

Megabytes of segments into all sites for `mixed --scale 0.3` at seed 5, one run each:

| Hosts | No savings | Opening | And the strong coder |
|---|---|---|---|
| Media | 320.1 | 320.1 | 320.1 |
| Web servers | 34.2 | 18.9 | 12.2 |
| Databases | 10.8 | 10.8 | 8.2 |
| Developers | 10.9 | 10.6 | 6.6 |
| Office files | 10.8 | 6.8 | 5.0 |
| Mail | 0.8 | 0.8 | 0.7 |
| What else the links counted: headers, names, offers and repeats | 32 | 29 | 29 |

The lab's media are noise, so no coder can take more than a further 9%. Real JPEG files could be recoded, which the lab cannot show.
In `estate --scale 0.08`, scans and photos are 4.0 of 4.9 MB of segments, and the links counted 7.5 MB. I did not trace the difference.
