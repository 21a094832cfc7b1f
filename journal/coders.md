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

This rule, and the evidence that it needed, have since been [replaced](spare-processors.md).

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
| **Use zstd, with 1.5 MB a link and second** | 76 to 83 | No cost |

**Wrong guesses.** I first released the offers after a fixed 1.3 s, which was just before the verdict as often as just after: the same night took 39 MB or 91 MB. New connections
looked slow while they started up, which is why only a link with a known rate counts. And I allowed 15 ms of doubt in a segment's time, so that small deltas could never show a link to be fast.

At a slow verdict all the links' rates are lowered together. Otherwise what had waited was asked of the slowest link, and segments were recalled from links that had relearnt their rate in favour of those that had not.

## Whole nights

`meshvault-lab night --rate 0.1` on 32 quiet cores, at seeds 11 to 13. The earlier night ran at full rate unless the row says otherwise.

| | WAN, MB | Night, s | Nodes' processor time, s |
|---|---|---|---|
| `databases-gzip`, ab4c962, one run | 232 | 12.95; 10.0 and 10.3 on other days | 82 |
| Before the rates were lowered together | 88 to 98 | 4.9 to 5.5 | 75 to 79 |
| That, on links that were always slow | 66 | 4.2, 4.4 | 79, 85 |
| With the rates lowered, and new rows held back too | 78 to 83 | 5.6 to 7.3 | 76 to 96 |
| **And with compressed files asked for sooner** | **76 to 82** | **5.3 to 5.9** | 68 to 86 |
| `mixed-gzip`, before the rates were lowered together, one run | 1,015 | 34.0 | 265 |

So holding data back bought a seventh of the bytes for half a second. The databases night is not bound by its links, which need 2.2 s, but by a chain: a second for the verdict, a second for the
backup's other segments, and then two for opening its dump on one node. Opening at the commit, before anyone asks, would take a second out, and was not built.

In the mixed night the segments are 920 MB, of which 811 are media. The links counted a tenth more, where headers explain a twentieth. I did not find the rest. They also drop some 100,000 packets in such a night.

**Opening files on fast links** should shorten a mixed night's bound by over half a second. I tried it at sites whose links have a queue to hide it behind (c5e4c05). The nights took 4.67, 4.70 and 5.74 s against 4.77, 4.66 and 4.82:
the hosts with most logs commit when that queue is nearly gone.
