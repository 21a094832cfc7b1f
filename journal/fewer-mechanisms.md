# Four mechanisms that were to go

A review of release 0.5 named four things that could be merged or deleted, provided that no promise got weaker. One was merged, and three stay.

| Mechanism | Result |
|---|---|
| Five choices of "the latest" | [Merged](latest-of-many.md#what-was-merged) into `snapshots/latest`. Two views still sort a site's list themselves. |
| Pushing segments | It stays, since [a quiet night takes a third longer without it](push.md#without-it). |
| A full site's loans, beside format 5's release | Both stay. See below. |
| `miniature` as a global switch | It stays. See below. |

## A full site

A full site has two ways to make room. It *releases* an expired snapshot whose successor only other sites have. And it *lends* the room that it keeps for its own hosts to a snapshot that will let more go.

With the loans turned off, the three end-to-end tests of full sites still passed, since the release frees enough in each of them. Nine tests of the replicator failed.
By the code, the release never takes a site's last copy of a job. So if that copy is large and the job's next snapshot is small, only a loan gets the site out, and the [runbook](../docs/runbook.md#a-full-site) promises that.
To delete the loans, the release would have to take the last copy too, and the site would then have no backup of that job for a while. That is a weaker promise.

I could not show that case on real processes. In four tries the detector took the smaller night for a sudden change and kept the large one, so the site stayed full with the loans and without.
The loans may therefore be needed less often than their 600 lines suggest.

## `miniature`

It lets `test/scale` give tiny chunks the counts of real ones, and the `meshvault` program can't turn it on. It has 20 calls in eleven packages.
Two are in the functions that build blocks, and one decides a pack's shape in the replicated state. None of those has a configuration, so each of their callers would have to pass one that only a test sets.
That was not built.

## Lines

These are the Go lines that this release adds and deletes, by `git diff --numstat --no-renames 0cc2512b`. A line that has moved to another file counts in both columns.

| Part | Added | Deleted |
|---|---|---|
| `snapshots` | 5,664 | 1,532 |
| `mesh` | 5,371 | 1,009 |
| `host` | 5,133 | 3,557 |
| `site` | 3,825 | 848 |
| `format` | 3,385 | 484 |
| `admin` | 3,246 | 93 |
| `cli` | 3,114 | 365 |
| `buckets` | 1,739 | 198 |
| `api` | 1,295 | 27 |
| `observe` | 1,086 | 90 |
| The rest of the product | 2,622 | 796 |
| **The product** | 36,480 | 8,999 |
| Tests and their tools | 28,882 | 3,799 |
