# When the night will end

## The problem

There were three estimates: the site's, each link's, and a correction of those for a site's cap. Each divided the queue by a link's best rate. With relaying, 85 s was really 44.
A rebuild of 146 MiB showed 5.2 GiB and up to 27 hours, and took four minutes. A joining site gave 39 ms for 250,000 snapshots.

## The rule

One estimator works out a best and a worst case, and gives their harmonic mean only if the worst is at most 5/3 of the best.

| | At best | At worst |
|---|---|---|
| Bytes in the queue | Each distinct chunk once, by a sample of names | The same, more if recent segments were larger than guessed |
| Snapshots not yet checked | Their costs in the catalog, less as many repeats as the queue has shown | Their costs and a tenth, or no bound in a rebuild or if a parent has expired |
| Rate | Each link with work stays as busy as it was | No link helps with another site's backups, and new ones keep coming |
| Each snapshot | Nothing | 10 ms |

Rates are what arrived in half and in an eighth of the time that the site has been behind. So relaying needs no model.

## What was tried

`BenchmarkEstimates` in `test/monitoring` asks a site twice a second on shaped links, and divides each estimate by the truth. Until [the resolution](#the-resolution), it left out the last five seconds. Each figure is one run with seed 1.

| Step | Result |
|---|---|
| Costs taken as exact to a tenth | A join was 1.4 to 5.1 times the truth, a rebuild up to 4.2 and a backlog up to 3.6. I had guessed that costs count a chunk once. In the rebuild they came to over three times the bytes that travelled, probably because hosts that upload at once are each charged |
| Pushed segments counted until their bodies come | With uneven links, the bytes left went from 0.82–0.92 of the truth to 0.97–1.00 |
| Distinct chunks, and costs only as bounds | Those three cases gave no estimate, in place of a wrong one |
| Rates limited by the caps of the links that now have the data | Twice the truth under caps, since a relay has a segment only for a moment. Links that have just delivered now count too: 0.74 to 0.97 |
| A rate needs eight segments | Up to 2.5 times the truth before relaying began, since tiny segments counted. With the bytes of eight large ones: 0.85 to 1.12 |
| Costs entered when a snapshot becomes pending | A rebuild lost about a quarter of them, since replayed snapshots have no holder at first. Entering them once they have one took the worst from 0.56 to 0.65 |

## Results

Seed 2 was not used for tuning. Seven meshes shared four cores, on a machine whose load reached 490.

| Case | Seconds | Answers with an estimate | Estimate over truth |
|---|---|---|---|
| Uneven links | 47 | 44% | 0.82 to 1.04 |
| Relaying | 50 | 30% | 0.88 to 1.21 |
| Relaying under caps on links | 42 | 42% | 0.80 to 1.05 |
| A cap on the site | 42 | 44% | 0.95 to 1.09 |
| A fast link that runs out of work | 44 | None | |
| `mixed` | 71 | 3% | 1.09 to **1.53** |
| `mixed`, with hosts at the site too | 80 | 46% | 0.87 to **1.67** |
| A rebuild of hosts that share nothing | 72 | 20% | **0.55** to 0.96 |
| A rebuild of `estate` | 75 | None | |

Of about 180 estimates, 14 missed by more than a third. Nine of those were in the first seconds of the unshared rebuild, and I did not trace why.
Both backlogs, the join and the rebuild after expiry ran out of time with seed 2, and gave no estimate with seed 1 and slightly earlier code. The join of 3,000 small snapshots never finished, so only a unit test covers that.

One change came after this table: a tenth of all costs hid the estimate near the end of a night, so the worst case is now also limited by the snapshots' own costs.
In the scheduler's simulated nights of about ten minutes, there is an estimate for 59 to 98% of the time, and each is within a third and two seconds.

## A second measurement

A model that wrote none of the code ran four cases again, once each. The cells count the estimates that missed by over a third.

| Case and seed | As above | With an allowance for the last segments |
|---|---|---|
| Uneven links, 3 | 2 of 37, by up to 3 s | 0 of 1, beside a build |
| `mixed`, 2 and 4 | | 0 of 43 and 0 of 23 |
| `mixed`, 3 | 21 of 53, from 0.51 to 1.71 | 4 of 11, beside a build |
| `mixed` with hosts at the site, 2 | 27 of 78, down to 0.30, by up to 9 s | Ran out of time, as did seed 4 |
| The same, 3 | 7 of 43, by up to 6 s | 13 of 13, up to 2.29, beside a build |

So a night of a minute misses more often than the first table shows. With seed 2, the last two segments took eight seconds on the slowest link, while the estimate went by both links.
The commit "Allow for a slow link's last segments in the night's estimate" adds that to the worst case. I took it out again: it left far fewer estimates, the runs were too unlike to show a gain, and a night of hours would gain seconds.
Beside the build, the nodes were short of CPU and later were not. No past rate foresees that.

The unshared rebuild gave 0.68 to 1.05 with seed 2, and 0.78 to 1.00 with seed 3. Its costs came to 8–16% less than what travelled, for a reason that I did not find.
So costs no longer bound a rebuild. With seed 3 it then gave no estimate.

## The resolution

The traces showed that most misses were the same few seconds, however much time was left. Data comes in whole segments, and the last two may take the slowest link.
So an estimate has a resolution: the time of two segments on the slowest busy link, and a second. A site gives no estimate under three times that. This hides the last 30 s beside a link of 2 Mbit/s, and the last 4 s at 200 Mbit/s.

| Other option | Result |
|---|---|
| No estimate under a minute | Not built. It would hide good estimates on fast links, and leave bad ones on very slow links. |
| Only while successive estimates agree on the end | Not built. In the worst trace they agreed for 25 s, on an end that was 5 to 10 s too early. |

The runs below count every answer, to the last second. Up to five meshes shared eight cores. Only the first two rows have seeds that I had looked at.

| Case | Runs | Answers | With an estimate | Missed by over a third | Estimate over truth |
|---|---|---|---|---|---|
| The four nights that missed above, without the rule | 4 | 406 | 220 | 74 | 0.22 to 4.0 |
| The same, with it | 4 | 396 | 10 | 0 | 0.82 to 1.25 |
| Uneven links, for 229 s | 2 | 915 | 727 | 0 | 0.79 to 1.14 |
| Relaying | 2 | 208 | 90 | 0 | 0.72 to 1.29 |
| A cap on the site | 2 | 157 | 112 | 0 | 0.87 to 1.15 |
| Relaying under caps on links | 5 | 442 | 216 | **19** | **0.58 to 1.94** |
| Other nights of a minute on uneven links, a backlog, a join and a rebuild | 11 | 1,078 | 1 | 0 | 1.06 |

The price is that a night of a minute beside a very slow link gets hardly any estimate. The simulated nights of ten minutes have one for 58 to 97% of the time, and their test no longer allows two seconds more.

Of the 19 misses, 18 were in one run. Its rate fell to that of one link for 22 s, as if relaying had paused, and then came back. I did not trace why, and a second run of that seed had no miss.

The stricter test found another fault. Until eight segments had come, a cap stood in for the rate, so a cap far above the links gave 31 s for a night of ten minutes. A cap now counts only until it would have brought those eight.

## What is left

A rebuild gets no estimate until nearly all is queued. The catalog can't tell its size. Another site's live bytes could, once collection reports them.
The history is in the leader's memory, and a new leader starts from zero. Nothing was measured with more data than the queue or the senders' memory holds, where offers have guessed sizes.
