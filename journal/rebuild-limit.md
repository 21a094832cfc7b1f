# The limit of a rebuild

Two limits have been given for twelve spindles, 244 and 177 MB/s. Both are right, for different disks.

A lost byte costs eight read and one written, on eleven spindles. If each operation moves *S* MB and takes 8 ms more, the limit is 244 × *S* / (*S* + 1.6) MB/s.

| An operation moves | Limit, MB/s | |
|---|---|---|
| Any amount | 244 | The target's. It counts no seek and no sync |
| 16 MiB | 223 | |
| 4 MiB | 177 | The lab's spindle cuts every request there |
| 2.9 MB | 157 | What [the reads average](spindle-time.md#what-is-left) |
| One shard of 2 MiB | 138 | |

The target's spindle is only said to take 8 ms for each operation and to move 200 MB/s. The cut at 4 MiB is the lab's own, so **the lab is harsher than the target, and 180 MB/s is out of reach only in the lab.**
But lifting the cut alone would gain nothing, because upkeep itself reads and writes in slices of 4 MiB.

A gigabyte now takes 82 s of spindles: 45 to move bytes, 21 to seek for reads, 7 for writes and syncs, and 9 idle. For 180 MB/s it may take 61.
An average of 2.9 MB fits runs of about two and a half neighbouring shards. Uncut, those would give about 157 MB/s, and 180 would also need nearly no idle time. All this is computed.

The commit 615161cb, "Let a quiet spindle move 16 MiB at a time for upkeep", has longer slices for a disk on which nobody has waited for 2 s, and `meshvault-lab rebuild --largest-operation` to lift the cut.
It was taken back. It costs the first reader of such a disk up to 0.2 s. A real disk does not seek between consecutive requests, so it should gain less there than in the model.

These are single runs of `meshvault-lab rebuild --fill 6144 --slow 3 --seed 811` on three busy cores. So small a store is never steady, and the nodes' timers were not stretched, so the counts are the figures to trust. Every restore was right.

| | Reads | MB a read | MB/s | Computed without idle time, and without seeks for writes or syncs |
|---|---|---|---|---|
| Slices of 4 MiB | 2,672 | 2.35 | 86 | 147 |
| Slices of 16 MiB, and the lab cuts at 16 | 2,362 | 2.64 | 98 | 156 |

**Longer slices save a ninth of the reads, and 180 MB/s stays out of reach even if writes cost no seek.** What stands in the way is where shards lie: a read joins only the wanted shards that are neighbours on a disk, and those are few.
Reads would have to average 4 MB even then, on disks that never idle. That needs larger shards, or the same holders for consecutive packs, and neither helps the data that is already stored.

Beside backups, each of a backup's four disk operations waits behind a slice of 29 ms. The lab's backups last 0.28 s, so 1.2x leaves them 14 ms for each, or slices of about 1 MB. The limit is then 95 MB/s, so with backups that short the two targets exclude each other.
