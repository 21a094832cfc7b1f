# Tonight first, after a cut

## The problem

Catching up must not make fresh snapshots wait behind old ones, and it did. [On 49 machines](four-sites-apart.md) a returned site began on tonight's snapshots after 350 s, with its links 5% busy.
A fresh copy between two healthy sites took eight times as long as on an ordinary night. [One script](bugs/returning-site-fetches-history-before-tonight.md) showed the first on four cores.

Records arrive in their causal order, so tonight's are the last. The least wait is the time to read the records, and every other use of the site's processors adds to it. Reading the code gave these causes:

| Where | Tonight's waited because |
|---|---|
| The returned site | It took each missed night for the newest, and fetched it. That slowed the reading, which gives way to all else |
| The same site, as a sender | Three sites asked it for its own twelve nights while it read |
| The order on a link | A week-old newest snapshot ranked with tonight's by size, and above the offers of running backups |
| Checks | Missed and fresh snapshots shared 256 places. A fresh one without offers stood in one line with 1,024 checks of history |
| A link's window and its 256 requests | The sender lets fresh segments pass a backlog, but the receiver could not ask while old requests filled the window |
| Decoders, the places for unpacking, and shared lookups | Each was one queue |
| Flushes and lookups | Both wait for company while a link is busy, up to 2 s and 80 ms, and a backlog keeps it busy for days |
| Plans | Each counted as 32 KB of the window, whatever it took, so about thirty were under way |

## What was built

No record or format has changed. A request for a plan now says whether it is a backlog's, which release 0.6 ignores.

**The hold** (`schedule/hold.go`). While over 2,048 of an origin's records are unread, the site starts none of that origin's snapshots, and no history. It spares what is offered or hurried, and collection's manifests.
It ends at 512. It pauses when the count has not fallen for 10 s, so a silent origin stops nothing. It lasts ten minutes in all, and then rests for ten, so an origin that keeps falling behind can take only half of the time.

**The same hold at the other sites,** for as long as the returned site lacks their records. It covers only earlier nights, and only what no third site has.

**A class for earlier nights.** A job's newest snapshot is *late* if it was not offered, and is over a day old or came in a backlog of records. It goes after running backups and before history, and shares history's tenth of a busy link.
If one of tonight's waits for a late one that is well under way, that one joins the round. Tonight's snapshots that need missed data stay in the round.

**Separate queues.** Checks have eight lanes, each with its own checkers. A backlog has its own decoders, lookups and planners. Fresh segments have a window of their own on a link, and places for unpacking beyond the backlog's, and only fresh bytes count when they wait for company.
A plan takes the room that recent plans took.

## Figures

Four sites of three nodes on one machine of 32 cores, with 2,500 hosts, a cut of twelve nights and no caps. The two builds alternated, and differ only in the changes above. Both read records [in a pipeline](catching-up.md), and neither had batches of snapshots.

```sh
scale fill --kit cut --hosts 2500 --keep 3 --changing 2
scale measure --kit cut --speed 1080 --acts night,cut
scale measure --from cut --kit run --speed 1080 --days 0 --capped=false --acts return
```

| Seconds, three runs each | Ordinary night, one run | Before | After |
|---|---|---|---|
| The far site has the records | | 45, 31, 42 | **19, 30, 26** |
| It lists one of tonight's | | 46, 31, 43 | **20, 26, 26** |
| Another site lists one of its tonight's | | 16, 11, 17 | **8.1, 6.5, 6.2** |
| A copy between healthy sites, p50 | 0.11 | 3.6, 0.76, 1.9 | **0.34, 0.17, 0.18** |
| Its p99 | 0.23 | 16, 3.9, 13 | **3.2, 0.98, 1.9** |
| Commit p99 elsewhere | 0.025 | 3.2, 0.79, 1.8 | 1.1, 0.39, 0.71 |
| Commit p99 at the far site | 0.022 | 1.4, 1.5, 1.6 | **2.6, 1.3, 1.8**, which is no better |

An ordinary night of those hosts at `--speed 1800` is no slower. Its copies' p99 was 0.49, 0.28 and 0.31 s before and 0.28, 0.28 and 0.32 after, and the nodes took 484, 404 and 472 s of CPU against 398, 392 and 473.

In the return, the machine's host withheld up to a fifth of the processors, and least in the second run before.

| Change | Gain by itself |
|---|---|
| Both holds, in the script | Tonight's came after 7 s, behind 127 of 9,900 superseded snapshots. It had come after 45 to 65 s, behind 7,300 to 9,100. The quicker reading of records has a part in that |
| The first hold, on virtual time | The first plan is asked for when the site has heard of over 2,250 of 3,000 snapshots, and without it at 989 |
| The first hold alone, on five crowded cores | **None that I could show.** With 2,000 hosts the far site still took 144 s, since the others fetched its backlog meanwhile. That run led to the second hold |
| The class, in the scheduler's simulation | Beside 200 late snapshots of 5 MB, tonight's 100 MB take 1.2 times their bound. They would have waited for all, which is 10 times |
| The fresh window, there | 0.34 s, while 256 old requests wait 4 s at the sender |
| Lanes, decoders, lookups, flushes and the size of plans | Not timed apart |

With 12,000 hosts on 31 machines, and caps, the returned site asked for 29 plans and no segments in the 79 s that its records took. It asked for one of tonight's a second later, and its capped links were then full.

## What went wrong

- **My first guess was that the returned site's own fetching was all.** With only that held, the three others took its processors as soon as they had its records, which is long before it has theirs.
- **A full link finished nothing.** A snapshot has no place in the order until it has been planned, so all plans went before any data. Under the caps above, tonight's snapshots came faster than a link carried their plans.
  A healthy site had asked for 265 plans and no segment after 105 s, and listed the first sampled snapshot after 446 s. While data waits, the first pages of missed snapshots' plans now get an eighth of the link.
  In `TestALinkFinishesWhatItHasPlannedWhileMissedSnapshotsOutrunIt`, 1,000 requests listed one before, and now list over 450 of a possible 500. The cost: after a return the smallest need is found eight times later, which is under a minute for Halvard (computed).
- **Tonight's snapshot waited for its own job's late one,** whose plan had been asked for, and lifted that into the round. Once plans had only an eighth, that cost the returned site 39 s, at full counts.
  The hold ends 512 records early, which there was before all of tonight's commits. A late snapshot whose need is not known yet now makes way at once.
- **A burst of expiries is a backlog too,** for 30 to 100 ms. Each such hold wrote two lines to the log. It also made every unoffered snapshot late that had begun before it, however long after it committed. Only what arrives with the backlog is now late, and holds of under 2 s are not logged.
- The hold first ended at 128 records. A night at 480 times the real rate kept the count just above that, for 7 s.
- The test of the hold was wrong twice. First it let a later batch block an earlier one, so that no record came for 10 s. Then its records came so fast that it passed without the hold.

## Options that were not built

| Option | Why not |
|---|---|
| Hold by the count of all unread records | A healthy site would hold its neighbours' snapshots while it reads the returned site's |
| Have the returned site refuse or slow old requests | Only its leader knows that it is behind, and a request that waits 5 s marks the link as stalled for fresh ones too. It would help against askers of 0.6 |
| Put all that needs missed data below fresh snapshots | A dataset that once fell behind on a full link would fall further each night |
| Keep plans for the other sites that ask | Plans were 4% of the returned site's processor time in a profile, and encodings 4%. Three sites share a segment's encoding if they ask within a minute |

## What is left

**Without caps, the copies' p99 is 4 to 14 times an ordinary night's, and the target is 1.5.** No queue is shared, but the processors are: the nodes kept 22 to 25 of the 32 busy, in a flat profile.
Chunks of eight bytes on such links come a hundred times as fast as real ones could. Slowing a backlog whenever commits are slow would cure that, and would slow the rebuild of a busy site, which has its own target.

With caps and 12,000 hosts, the copies' p99 was 1.85 s while a site was behind in records and 0.46 s after, against an ordinary 0.39 with release 0.6. A fresh record still waits for the backlog that its sender has taken.

**Sites hardly share encodings under caps.** One node of the returned site was asked for 124 segments and encoded 123. Each asker blurs its order on purpose, and the links have different rates, which is probably why. The blur lets them relay to each other, which spares the origin its link as well.

`grep 'catching up'` in a leader's log gives each hold and the requests so far. `grep 'serving a backlog'` in any node's gives the segments that it was asked for, and how many it encoded.
