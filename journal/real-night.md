# A benchmark of the real night

## The problem

All tuning had used nights of seconds, and Halvard's lasts nine hours. Beside other traffic, nights of a minute already took four to eight times as long as alone, which no benchmark showed.
The simulation had a night of its own, but without history, spindles or other traffic. With 24 nodes it cost 80 ms of CPU for each virtual second, or 43 minutes for nine hours.

## The design

The lab's night now runs on either real or simulated machines, so the workload, the clock, the bounds, the report and the comparison of restores exist once. The simulation's own night is deleted.
The simulated sites run in a second program, which uses only the product's command line. So it builds with another commit's `internal` folder. [The manual](../docs/dev/real-night.md) has the recipe.

### Making it cheap

| Option | Outcome |
|---|---|
| Speed up the hot spots | The profile is flat. The largest part of the product was 5% |
| A night of ten minutes, with the product's long times shrunk to fit | Not built. It would be the cheapest, but its hours would be a multiplication, and a new constant would be missed in silence |
| **Slow the nodes' housekeeping thirtyfold** | Chosen. A second costs about 50 ms while all four sites work, and 16 ms while Singapore alone receives |

**The aim of a few minutes is missed.** The full night of 0.5 took 21 minutes of one busy core and over 30 GB, and 13 minutes without other traffic. A twentieth of the data on the same links takes two minutes.
What is left is spread over Raft, calls, timers (12%) and the garbage collector (11%). One goroutine runs at a time, so more cores don't help.

### Spindles

I wanted them slowed to scale, so that they could end the night. A thousandth of 25 million edits, as far apart as real ones, needs 25 GB of disks. Denser edits share their seeks, and so cost nothing.
With 1,000 edits, a seek to scale takes 50 s, and the product gives a read two seconds before it turns to parity. I did not run that. The spindles keep their real speed, and their work is priced afterwards.
So the benchmark shows what a change saves them, but the product never feels that they are behind.

Every read is then priced 25,000 times, and I found three kinds that don't come from edits:

| Reads | Seen as | Now |
|---|---|---|
| Of the copy of the site's state | Three quarters of all | Taken to be in the page cache |
| The scrub, which covers a small store in a day | A bound of 7.25 h for a night of 4.48 h, and 14.26 h for the same edits in 14.28 h. I nearly read the second as a night at its bound | Off in the simulation. No full night has been run since |
| A node's checks that its disk works, which need direct I/O | 22,160 reads in 1,635 s on real processes, about one for each disk in two seconds | Real processes' reads are not priced |

Test restores would also have read the whole history back into the caches, and are off.

### Wrong guesses

- **That the product's times are all constants.** One default of a second stood in a function. With probes slowed and that not, lookups in the index failed, and a night of 7 s took 650. Whole files are now slowed, and the test fails on any warning.
- **That an idle node wakes for every change.** The index waits for activity, which the benchmark hides. It now waits for the log.
- **That a random queue would do for other traffic.** With a delay drawn for each packet from 0.7 to 1 round trip, senders stopped making way after about 30 s, where real ones never did. The least delay of each second was steady, which probably passed for a longer route.
  508 probes beside eight real flows showed teeth of about ten round trips. The queue's mean was 0.86 of a round trip, a tenth of the probes saw under 0.66, and a hundredth under 0.38. The model now has such teeth.
- **That `--limit-upload` only slows a host.** At 32 KiB a second it sends one chunk at a time. Uploads of 512 KiB saved less than I hoped: the first 54 minutes went from over 150 s of CPU to about 120.

## Against real processes

Both ran 0cc2512b at seed 1 with `--scale 0.5`, sped up to ten minutes, once each on shared cores. On real processes every host had the upload limit, and in the simulation only those with noise.

| | Beside other traffic: real | Simulated | Alone: real | Simulated |
|---|---|---|---|---|
| Last, s | 1,635 | 1,841 | 364 | 298 |
| p50; p99 | 159; 1,359 | 148; 1,538 | 112; 349 | 110; 271 |
| Last commit | 250 | 249 | 254 | 249 |
| WAN, MB | 2,703 | 2,592 | 2,678 | 2,592 |
| The flows' share | 82% | 84% | | |
| Over the links' bound | 2.77 | 3.20 | 1.23 | 1.04 |

The same five hosts were last beside other traffic, in the same order. In the real night alone, all three links into Singapore fell idle together twice, while the machine's load was 130 on 32 cores.
Six such nights of the full size on quiet cores took 1.03 to 1.04 times their bound.

**At nine hours the model makes way less.** It took 1.65 times its bound, and not about 3. One link into Singapore kept 48% throughout, and the other two fell to about 15% only after hours. I did not find why.
At those rates a sender's burst is over a second of a link, and the slowed probes see a thirtieth as much. So judge a change to pacing at `--length 10m` and on real processes too.
