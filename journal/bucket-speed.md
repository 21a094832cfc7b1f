# Logs during a night, and large and small PUTs

The figures are from [`meshvault-lab buckets`](../docs/dev/lab.md#buckets), with MinIO 2025-01-20 as the peer. Unless stated, the machine ran nothing else, and old and new took turns for three runs each.
All data was in memory, so no fsync cost anything.

## Logs waited for the end of the night

`--workload logs --size 1.6 --count 40 --link-speed 0.1 --night 180` writes a segment about every second, while 120 hosts fill the links of four sites. Segments and links are both a tenth of their real size.
The bound is about 4 s: a second until the seal, a plan and a fetch that each wait behind a link's queue, and up to two seconds for a pack to fill.

| Seconds, on 16 cores | Before | After |
|---|---|---|
| The slowest segment, at a second site | 14.2, 15.6, 16.5 | 4.2, 5.3, 5.7 |
| The slowest, everywhere | 59.4, 59.7, 61.7 | 11.0, 13.7, 14.1 |
| The median, everywhere | 39.7 to 42.5 | 5.9 to 8.1 |
| The night itself | 61.2 to 61.9 | 61.9 to 63.1 |

In one night of 130 s with 110 segments, the 99th percentiles were 5.8 and 20.1 s. Longer nights, and several buckets at once, were not run.

The smallest need goes first, and a seal needs all that the seals before it did. So a bucket that had waited once grew, fell behind more hosts, and came last. It also became too large to join the round.
A seal's need is now divided among the seals that it makes needless, 64 at most, both for its rank and for joining a round. It pays the round's credit for the bytes that come, since its guessed need was four times those.

| Try | Result |
|---|---|
| Only the rank | On four overloaded cores, everywhere went from 99 s to 74 s, and the second site from 13 s to 29 s. The last seal still waited for the next round. |
| The rank, and a refund of credit for guesses that were too high | No gain in the scheduler's simulation: 103 s with both, and with neither. The bucket was shut out by the first, small round. |
| The rank, and joining by the divided need | 14.6 s there, with a limit of 16, 64 or 256 seals. `TestABucketKeepsUpDuringANight` is that run. |

The price is that a bucket which writes more than the links carry can overdraw a round's credit once, by up to 16 times, before it must wait for the next.
In the scheduler's simulation of two sites, 200 hosts alone took 52 s. Beside 1 to 40 buckets that wrote 40 to 160 MiB a second, they took 52 to 75 s. The worst loss to this rule was from 52 to 69 s, with eight buckets.

## Large PUTs

Four clients each put objects of 128 MiB of noise. With free cores the bound is MD5, which one stream can't split: 1.6 s for each GiB, so 0.4 s here.
One goroutine used to read, decrypt, hash and cut in turn, which took 3.1 s for each GiB.

| Seconds for 1 GiB, on 32 cores | Before | After | MinIO |
|---|---|---|---|
| PUT, six nodes | 1.04 to 1.06 | 0.63 to 0.64 | 0.74 to 0.83 |
| The same into new processes | 1.09 to 1.11 | 0.74 to 0.78 | 0.78 to 0.83 |
| PUT, three nodes | 1.07 to 1.19 | **0.90 to 1.00** | 0.71 to 0.76 |
| GET of 2 GiB, six nodes | 0.73 to 0.79 | 0.73 to 0.74 | 1.12 to 1.25 |
| GET of 2 GiB, three nodes | 0.62 to 0.68 | 0.69 to 0.74 | 1.00 to 1.22 |

The first try, "Compute a large body's MD5 beside its reading and cutting", copied batches of 192 KiB to another goroutine. It gained nothing: 1.02 to 1.09 s against 1.01 to 1.08.
The reader waited for 578 of the 616 ms that hashing took, since it cuts 2 MiB at a time and the hash had nothing queued meanwhile. Deeper queues would have needed memory that no bound covers.
So the store hashes its own windows, and the handler checks that the hash got as many bytes as were read. The largest node's peak memory rose by 50 to 210 MB.

Three nodes still lose. They send and write three copies where MinIO has one and a half, and use 14 s of processor time where it uses 7.
Where cores are short, six nodes lose too. On four cores, before this change, a PUT took 2.56 s against 2.14, and a GET 2.34 against 1.81.
System calls were 27% of a PUT, MD5 19%, AES 16%, copying 9% and cutting 6%.

## Small PUTs

The [earlier misses](bucket-journal.md#small-puts) came from a busy machine. With 16 free cores for six nodes and the client, and no change to the code, six runs of 15 s kept up with the 3,000 a second that were offered.
Their 99th percentiles were 102, 111, 120, 135, 137 and 161 ms. Four cores took 1,977 of 2,000 a second, with 561 ms.

A PUT costs 3.6 to 4.1 ms of processor time with cores to spare, and 1.7 ms without, probably since more of them then share each pack and each entry of the log. The profile is still flat, so nothing was changed.

## The second full backup

`--workload full --size 320 --link-speed 0.1` took 1.64 to 1.72 s and 14.4 to 14.8 MB on 32 cores, where its bytes need 0.5 s.
In one run of each on the same four busy cores, Meshvault took 8.5 s and 14.4 MB, and MinIO 149.9 s and 1,070 MB.
