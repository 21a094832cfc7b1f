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

Per byte of literals it takes about 90 ns to encode and 50 to decode on a busy machine. Following the BWT with context mixing gives 3% fewer bytes for twice the time, and with ANS 7% more.
zstd's better level was once a middle effort. It saves a few percent where the strong coder saves a third or more, and was removed.

**A wrong figure.** I first timed the coder by one thread's clock, and the library works on others. It looked five times cheaper than it is, so I turned it on at the far site of a fast night
whenever processors were idle. Those nights ended at 4.7 and 5.2 s, against 4.4 and 4.6, with no fewer bytes on the busiest links.

## When

The same work that halves a night on slow links would double one on fast links, where the processors are the limit. The rule is that a byte is saved if the site's
spare processors take less time over that than its links would to carry it.

| Way | Processor seconds at a site for each megabyte that it is spared |
|---|---|
| Opening a changed dump; a rotated log | 0.1; 0.25 |
| The strong coder on database deltas; on logs | 0.4; 0.8 |
| Opening a file that has no old version | About 0.75, estimated |

These lie so close, beside the tenfold steps between links, that one threshold of 0.55 serves. On 32 shared cores it falls between 29 and 58 MB/s, where the lab's sites have 100 to 212, or a tenth of that.

Idle processors count in full and busy ones by half. Counting only the idle would save nothing in a short night, whose first seconds are busy whatever the links. Counting all alike let a
loaded machine, whose links look slow, add to its own load. A quiet site opens up to 256 MB of changed files whatever its rate, since that delays nothing else.

## Knowing the links' rate

That is the hard half. The learnt rates are yesterday's, and hosts have offered a whole night of databases within a second.

| Evidence | Known after |
|---|---|
| Fast: single segments have crossed in so little more than a round trip that the links must carry more than the threshold | 0.65 to 0.75 s |
| Slow: two links have a queue that moves slowly, and no segment has been quick | 1.0 to 1.5 s |
| Another site has said what its links showed. The site with the best links never fills them | Half a round trip later |

Busy nodes can only make a link seem slower, so quick segments outweigh a slow queue. Until there is evidence, offers of compressed files wait, and each link gets only a few megabytes of other compressible data.

| Until then | `databases-gzip` at a tenth of yesterday's rate, MB | Fast nights |
|---|---|---|
| Use the strong coder (836cb7f) | 73 | 8 s more processor time for `databases`, 5.5 s for `small-files`, and a slower start |
| Use zstd, with 2 MB in flight on a link (07f4455) | 92 | No cost |
| **Use zstd, with 1.5 MB a link and second** | See below | No cost |

**Wrong guesses.** I first released the offers after a fixed 1.3 s, which was just before the verdict as often as just after: the same night took 39 MB or 91 MB. New connections
looked slow while they started up, which is why only a link with a known rate counts. And I allowed 15 ms of doubt in a segment's time, so that small deltas could never show a link to be fast.

## Whole nights

`meshvault-lab night --workload W --scale S --rate R`, against ab4c962. The machines were shared with other work, so the times are rough. Ranges are of two to six nights.

| | WAN, MB | ab4c962 | Night, s | ab4c962 | Nodes' processor time, s | ab4c962 |
|---|---|---|---|---|---|---|
| `databases-gzip`, 1, 0.1, on 32 cores | 69 to 88 | 230 to 240 | 5.7 to 7.9 | 8.8 to 10.4 | 78 to 104 | 58 |
| `mixed-gzip`, 0.3, 0.03, on 32 cores | 314 | 407 | 35.8 | 49.6 | 170 | 174 |
| `mixed-gzip`, 0.25, 0.025, on 8 cores | 266 | 333 | 38.9 | 46.0 | 170 | 149 |

In the first of these, opening the dumps takes a site's 40 MB or so of them to about 2, and the strong coder takes a fifth off the rest. That night is no longer bound by its links, which need 2 to 3 s, but by
the commit, the verdict, and the largest dump's way through one sender and one receiver. The largest node took 870 MB, against 510.
