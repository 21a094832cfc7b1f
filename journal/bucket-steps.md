# A site catches up with a bucket in steps

A site shows only whole seals, so that a program never finds an index without its data. It used to fetch only the newest, and [all that had crossed went with the origin](bugs/crossed-objects-die-with-their-site.md) until the last byte had arrived.

| Option | Outcome |
|---|---|
| After the loss, show those objects of the newest seal that are whole | Data comes in order of key, so with random keys they are no state that the writer made. They [get a restore point](bucket-rescue.md) instead. |
| Fetch every seal in turn | Not built. A seal takes several round trips and a pack's flush, which is longer than the second between two seals. |
| Steps of a fixed size | Not built. Records have only the objects' sizes, and a base backup of which 1% has changed would take a hundred times too many steps. |
| Steps of ten seconds at the link's rate, from the start | Not built. A link that has carried little assumes 12 MB/s, so on a slow one the first step would be the whole backlog. |
| **Steps that start at 4 MiB or a second of the link, and at most double until their bytes on the wire take ten seconds** | Chosen |

A step is small, and the smallest need goes first, so a backlog of days could pass before every backup. A step therefore ranks by its whole backlog. A round may last days, so the steps through one backlog share one turn.

In the scheduler's simulation at 80 Mbit/s, backlogs of 84 to 126 s took 1.035 times as long as their bytes. The slowest write of `TestABucketKeepsUpDuringANight` went from 14.6 to 15.3 s.

Two costs were not measured. Sites that catch up at once stop at different seals, so each gets more of the backlog from the origin and less from the others. And if both sides of a cut wrote, each step is a merge, and may be a clash.

## Seals while a member is away

The absent member may have built on any seal that it has, so none is freed. Each takes about 8 KB. The leader used to read all their records at each change, and now skips those that it can't act on before the member returns.

| Beyond 500 seals, seal every | Seals of a busy bucket after three days | Outcome |
|---|---|---|
| 5 minutes | 1,400 | [Five minutes of writes were at one site](bugs/wipe-check-misses-unsealed-writes.md), over an idle link |
| Second | 260,000 | Too many |
| **10 seconds if another site has the last seal, or 256 MiB are waiting. Otherwise 5 minutes** | 26,000 at most | Chosen |

Freeing seals without the absent member would allow one a second, but no site knows which of them that member got just before the cut.
