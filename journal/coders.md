# Spending processors on the wire

## Which coder

Literals of the lab's database deltas, in streams of about 750 kB, on one core of a very busy machine:

| Coder | Size | Encode, decode, MB/s |
|---|---|---|
| zstd, default | 100 | 65 |
| zstd, better; best | 98; 90 | 22; 9 |
| kanzi level 5 | 86 | 9, 20 |
| **Its BWT, SRT, ZRLT and FPAQ** | **78** | **7, 11** |
| The same with its text transforms, which is level 6 | 78 | 7, 11 |
| Level 7 | 74 | 4.5, 6 |
| TPAQ | 71 | 0.9, 0.8 |

Steps gain only 4%. A body is recoded from its own streams, so that needs no disk, and any site that holds it can do so, once for all who ask.

The exception is a new log, which goes as a delta of short phrases from yesterday's. For 8.4 MB that gave 1,174 kB with zstd, against 1,723 kB without the delta, but 932 kB with the BWT, against 652.
So a body that is mostly such phrases is also tried with them spelt out, which takes its bases, and the smaller is sent.

## When

The same work that halves a night on slow links would double one on fast links, where the processors are the limit.

| Rule | What breaks it |
|---|---|
| The length of the queue | One dump is two seconds of a slow link, and a mixed night is four of fast ones |
| Idle processors | In a night's first seconds none is idle, whatever the links, and that is when the choice must be made |
| The links' learnt rates against the site's processors | They are yesterday's. After a tenfold drop, the stale window let a whole night be asked for as it was before the rate was relearnt |
| **That, corrected by how fast the queue moves** | Chosen. It knows 1.2 to 1.7 s into a night |

Offers of compressed files are held back until then, and taken as they are as soon as one segment crosses a link of any site at a quarter of its old rate.

**Wrong guesses.** I first released them after a fixed 1.3 s, which was just before the verdict as often as just after: the same night took 39 MB or 91 MB. New connections
looked slow while they started up, and a sender that was busy coding kept the link looking so, which is why only a link with a known rate counts, and why one quick segment ends the verdict.
And the site with the best links never fills them, so it never saw that they had slowed. It now takes the word of the others until it has seen otherwise.

When each site had to see for itself that its links were fast, one that never did opened its files, and a night of 2.4 s took 6.0. When a verdict of slowness was kept for the
next night whatever its length, a stall at the end of one night cost the next 56 s of processor time in place of 32. It is now kept only if it lasted, and nothing was fast meanwhile.

What is asked for before the verdict travels with zstd. Under a load of five times the machine's cores the lab's own links starve, and a fast night was taken for a slow one.

## Whole nights

`meshvault-lab night --workload W --scale S --rate R`, against ab4c962. The machines were shared with other work, so the times are rough. Ranges are of two to six nights.

| | WAN, MB | ab4c962 | Night, s | ab4c962 | Nodes' processor time, s | ab4c962 |
|---|---|---|---|---|---|---|
| `databases-gzip`, 1, 0.1, on 32 cores | 69 to 88 | 230 to 240 | 5.7 to 7.9 | 8.8 to 10.4 | 78 to 104 | 58 |
| `mixed-gzip`, 0.3, 0.03, on 32 cores | 314 | 407 | 35.8 | 49.6 | 170 | 174 |
| `mixed-gzip`, 0.25, 0.025, on 8 cores | 266 | 333 | 38.9 | 46.0 | 170 | 149 |

In the first of these, opening the dumps takes a site's 40 MB or so of them to about 2, and the strong coder takes a fifth off the rest. That night is no longer bound by its links, which need 2 to 3 s, but by
the commit, the verdict, and the largest dump's way through one sender and one receiver. The largest node took 870 MB, against 510.
