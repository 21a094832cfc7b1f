# Which versions to store whole

The site that takes a database's backup stores it whole every night. The others store [patches](patches.md) on an older whole version, and restore the newest more slowly.
The rival keeps the newest whole everywhere, and each older version as a patch on the next.

`BenchmarkHistory` in `internal/format/patch` stores the nights of one of the lab's databases, which begins at 22 MB, has 2.5% of its rows changed and 2% added each night. In MB:

| | Database, 7 nights | 30 nights | Dump, 7 nights | 30 nights |
|---|---|---|---|---|
| All whole, as at the first site | 94 | 503 | 78 | 412 |
| Patches on whole chunks, as at the others | 23 | 142 | 15 | 78 |
| Newest whole, older in a chain of patches | 18 | 48 | 14 | 26 |

| | All whole | Patches | Newest whole |
|---|---|---|---|
| Written in 30 nights, for the database | 503 | 142 | 529 |
| Work for the old version each night | None | It is read | It is read, and its packs are collected |
| Rounds of reads for the newest | 1 | 2 | 1 |
| For one that is n nights old | 1 | 2 | n + 1 |
| A lost pack takes with it | Its own chunks | The patches on it | All older versions |

The rival wins on space by three times over a month, and loses on all else but the newest's restore. Each receiving site would again compress and write every database whole each night, which is
the work that patches removed: 21% of the nodes' processor time and two thirds of the bytes written. It would also rewrite stored data every night, in the part of the
system where a mistake loses data. Without chains it would have to patch all older versions afresh each night.

On cold spindles the patches did not even slow the newest's restore after eight nights: two hosts took 0.27 and 0.17 s at their own site, and 0.20 and 0.17 s at the next
(`meshvault-lab night --workload databases --scale 0.15 --earlier 7 --spindles shards --time-restores 2`, one run).

So nothing changed then. The first site [later came to store patches too](ingest.md#edited-chunks-are-not-compressed), for the sake of the night. If space at that site becomes the
limit, the cheaper step is to have collection turn its older whole versions into patches when it moves them anyway. That was not built.
