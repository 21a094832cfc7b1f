# Three workloads beside release 0.6

The question was whether the fixes since 4cdaa744 had slowed the ordinary night, the compressed night, or backups beside a collection.

## The commands

Both programs ran under the lab of 4cdaa744, with one cache of packed data, in turn.

```
go test ./internal/snapshots/collect -run - -bench BesideA -benchtime 1x
meshvault-lab night --json --seed 4417 --idle 1s --work /dev/shm --real 30s --scale 0.08 --verify one
meshvault-lab night --json --seed 4417 --idle 1s --work /dev/shm --workload packed --scale 0.25 --rate 0.0125 \
  --second-tools /usr/bin --cache /dev/shm/packed --verify sample
```

## On three starved cores

| | 4cdaa744 | c196077a |
|---|---|---|
| Compressed night, s | 39.4, 39.6, 39.8 | **43.7, 62.1, 69.3** |
| Its WAN MB | 100, 48, 42 | 52, 86, 136 |
| Its node CPU, s | 92, 99, 90 | 108, 114, 121 |
| Ordinary night, s | 23.5, a backup was refused, 22.8 | 22.7, 23.5, 24.3 |
| A backup's p50 beside a collection, ms | 13.2, 11.0, 9.2 | 13.2, 24.2, 12.1 |

That led to the deadline for opening, which [was far too short](bugs/opening-is-given-up-too-soon.md). The scheduler's simulation shows that bug. These runs were not traced, so it is not proven to be all of their difference.

## On 32 idle cores

The new program is 2550d111 with the fixes of that deadline and of [zstd's levels](bugs/zstd-at-level-12-crosses-whole.md). It was not run here without them. Every restore was right.

| | 4cdaa744 | New |
|---|---|---|
| Compressed night, s | 21.6, 18.4, 18.1 | **36.4**, 18.4, 16.9 |
| The least for the bytes that it sent, s | 18.4, 13.8, 13.4 | 15.9, 14.2, 12.4 |
| Its median snapshot, s | 16.9, 10.8, 10.3 | 11.0, 11.2, 10.1 |
| Its first copy off site, p99, s | 10.2, 11.7, 10.2 | 11.5, 12.4, 12.4 |
| Its WAN MB | 67, 60, 59 | 63, 61, 60 |
| Its node CPU, s | 111, 101, 93 | 106, 111, 96 |
| Ordinary night, s | 17.6, 17.9, 17.8 | 17.8, 17.7, 17.7 |
| Its WAN MB | 425, 425, 424 | 424, 426, 424 |
| Its node CPU, s | 81, 80, 79 | 75, 78, 77 |
| A backup's p50 alone, ms | 4.5, 4.5, 4.4 | 4.7, 4.8, 5.0 |
| Its p50 beside a collection | 8.6, 7.7, 8.7 | 6.0, 6.2, 8.3 |
| Its p90 beside a collection | 14.1, 17.7, 17.0 | 21.2, 17.5, 15.7 |
| Its p50 while packs are dropped | 9.7, 8.2, 5.7 | 6.0, 6.2, 8.8 |
| The collection, s | 1.13, 0.90, 0.90 | 0.92, 1.01, 1.08 |

The medians of both nights are equal, and backups beside a collection are no slower at the median. Three things are worse, and three runs can't say by how much: a small backup alone takes 0.3 ms more, the compressed night's slowest first copies come 1 to 2 s later, and one compressed night took twice as long.

**The night of 36 s is not explained.** It sent the usual bytes with the usual processor time, so a few snapshots waited. A segment that is being opened is asked for again after 10 s and after 30 s, which would fit a lost announcement or an opening that hung. 0.6 has the same reminders. One traced night on four busy cores showed neither: it took 45.8 s and 41 MB, its last segment had been 32 s in the opening, and one request was for an unopened segment.

A second traced night shared those four cores with other tests. It took 69.8 s and 84 MB, and twelve requests for nine segments were for their unopened form. So starved openers still meet the deadline, as they should once sending is quicker. But the deadline goes by a segment's expected size, which discounts chunks that have a base: one of 273 KiB took 959 KiB whole. That is not mended. Neither night has a run of 0.6 beside it, so **the starved pairs above have not been repeated with the fix.**
