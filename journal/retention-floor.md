# The floor

## The problem

A policy expired every good snapshot after any attack that the site did not notice, and [no rule can notice them all](bugs/attack-looks-like-rotation.md). The only guarantee was the trash period.
The promise in [the manual](../docs/retention.md#the-floor) needs no detection, because it treats every snapshot as if it were the last good one. For each snapshot G that there has ever been:

- Until five weeks after the next one arrived, G or an ancestor at most a week older stays.
- Until a year after, G or an ancestor at most three months older stays.

So a snapshot may be given up only for an *earlier* one. The `--keep` rules do the opposite: they keep the newest of a period, which an attacker writes.

## Two designs

**Windows** keep the first snapshot of each fixed week and each fixed twelve weeks. **Gaps** go through the snapshots from the oldest, and let one go only if a kept ancestor is near enough to the next that is left.
Both ran on a nightly job whose start varies by two hours, with the policy applied each night. The table has the snapshots added in nights 460 to 914, on average and at most.

| Policy | Gaps | Windows |
|---|---|---|
| last 3 | 10.3, 11 | 10.6, 11 |
| daily 14, monthly 12 | 4.7, 6 | 8.5, 10 |
| daily 7, weekly 4, monthly 12 | 4.3, 5 | 9.5, 11 |
| daily 7, weekly 8, monthly 15 | 0, 0 | 8.6, 10 |
| Histories of 100 that break the promise, with a clock that is wrong by up to ten days | 0 | 76 |

Windows have one real advantage: every site picks the same snapshots, whatever it has heard. But that needs the date in the record, which may be wrong, and they can't use the snapshots that a policy keeps anyway. I chose gaps.
The commit "Compare the floor with one of fixed windows" has the other design.

I had expected gaps to add one or two snapshots to an ordinary policy. They add four or five, since four weeklies reach back less than five weeks, and twelve monthlies less than a year.

## Why it survives being applied again and again

Freed snapshots leave no trace, yet the promise covers them. Any freed G lies between two that are left, B and C. It was made before C, and replaced no later than C arrived.
So B may go if a kept ancestor is within the gap *of C*, or C is older than the period. Then that ancestor and C are the two that are left, and the argument repeats.

Measuring to C is too careful for a weekly policy, whose snapshots are often a few minutes over a week apart. If C's record [names B as its job's previous commit](bugs/forgotten-newest-widens-the-floors-gap.md), the week is measured to B.
Doing that for twelve weeks too kept snapshots for over fifteen months when a job paused, so it is done only for the week. Twelve weeks fit into any three months, and with a year into any fifteen.

## Which clock

| Quantity | Needed | Taken from | Why not otherwise |
|---|---|---|---|
| Age | A lower bound | The site's running time, from C's arrival to the job's latest, and [no more than their dates say](bugs/late-last-backup-ages-the-floor.md) | One wrong date would use up the floor. Counting up to now would thin a host that has stopped |
| Gap | An upper bound | The larger of the differences in date and in arrival | Dates fail if a clock is set back. Arrivals fail after a cut or a rebuild, when weeks arrive at once |
| Age of an import | A lower bound | Its date, against the earliest present that any commit's clock implies | By arrival, three years of imports would keep 150 weeklies. By the first backup's clock, one wrong date would age them all. So an import's record has `ImportedAt` |

What is left: a gap is too wide by the clock's error if both measures fail at once. A rebuilt site sees every snapshot as new, and keeps the floor's present snapshots for up to a year longer.
An import is near no backup, so that nobody can import a stand-in for a real snapshot. That costs one snapshot.

## Sites that thin apart

This is the price of gaps. One site keeps Sunday's snapshot for its policy and so expires Friday's. Another has heard of a later backup, keeps Friday's and expires Sunday's.

| Option | Outcome |
|---|---|
| Only one site may apply policies | `policy apply` would stop working at a cut-off site |
| Each site checks the floor before it releases an expiry | A rebuilt site would undelete what the others expire, for a year |
| Every pass counts as a change of the policies | Safe, but each such record scans all expiries in the trash |
| A site that takes over from another records that as a change of the policies | Chosen. It costs nothing while one site does the work |

Of two expiries that are made apart, one then misses the other site's change. That site judges it again before releasing it, as it already did for policies that were changed apart. Only the last option was built.
Two passes at one site are caught in the Raft command, which is refused if a snapshot that it counts on has expired.

## The proof

`TestTheFloorHoldsForYears` runs the planner on what a site would know, and checks the promise on true times and on every snapshot, freed or not. CI runs 120 histories of two years or more.
A run of 3,000 failed seven times. A branch of only flawed snapshots lost its last good one, because another branch had replaced that; such a branch now keeps it. The test also took a branch of another job for one of this job. With both put right, all 3,000 pass.

Each part was taken out by itself:

| Without | Histories of 120 that fail | Also fails |
|---|---|---|
| Measuring to the next that is left | 45 | |
| Age from the next snapshot's arrival | 112 | |
| Running time, with today's date or the newest snapshot's in its place | 77, 61 | |
| Stopping time for a stopped job | 33 | |
| Arrivals in a gap, or dates | 31, 27 | |
| A floor among the snapshots with no flaw | 57 | |
| All but one branch | 52 | |
| Keeping imports apart from backups | 1 | `TestAnImportStandsInForNoBackup` |
| `ImportedAt` | 0 | `TestAClockThatJumpsAfterAnImportDoesNotAgeIt` |
| The record of a takeover | Not modelled | `TestSitesThatThinApartLeaveNoGapInTheFloor` |

## The planner, and old records

The planner ran each policy once for every combination of five flaws. It now has three grades: no flaw, no worse than partial, and any. The middle one is for hosts that are always partial, which would otherwise have no floor without their unmounted nights.

The marks in old records still keep snapshots, and no new record can end them. Turning those snapshots into holds would make `forget` refuse them, and needs a step that runs exactly once in a mesh.
So `oldrecords.go` reads the marks, and also keeps the job's last old record, since the marks would vanish with it. That is one more snapshot for each such job.
On 20,000 random histories of version 3, with the floor off, the new planner kept everything that c806e23a kept, and one snapshot more in 170,566.

## Room

A snapshot is taken to hold alone what its job stores until the next kept one, up to its size before compression. That is right for dumps, and too high where the same files change each night. The test below compares it with real stores.
The forecast spreads what the floor has yet to add over a year. A week's samples would miss that growth, since after an upgrade all jobs keep their next snapshot in the same week.

A full site fetches a snapshot only if that one lets a policy free as much. If the floor keeps the snapshot that would have gone, the site tries the next two together, which share one loan of its kept room.
With nights of 20, 110 and then 15 MB under `--keep-last 2`, c806e23a recovered, and the first floor stayed full. Looking two ahead, by itself, fetched only the third night: the fourth was taken for a second loan.
If the floor's snapshots do not fit at all, the job stays behind at that site until the floor lets one go, or an operator makes room.

## An independent test

A model that wrote none of the code stated the table again, in `TestTheFloorHoldsForAnyLineage`, after reading the first test. There the host names any parents, imports come late and in any order, and verdicts and copies take weeks.
500 histories pass. Its first versions failed for asking too much: that a backup built on an expired snapshot, or a later import, start that snapshot's five weeks again, and that imports be safe when no clock was ever right.
Two sites with real catalogs, which thinned apart for 288 random rounds, left no gap. A series of 10,000 snapshots is planned in about 0.1 s with the floor or without, and in 0.5 s if 100 jobs share it.

An ordinary policy cannot meet the table by itself. The last column picks each night from all snapshots that there have ever been, so no rule can add fewer:

| Policy | The floor adds | The least that the table allows |
|---|---|---|
| last 3 | 10.3 | 9.0 |
| daily 14, monthly 12 | 4.7 | 3.9 |
| daily 7, weekly 5, monthly 12 | 3.3 | 2.6 |
| daily 7, weekly 7, monthly 14 | 0.0 | 0.0 |

The dry run's room was set against what turning the floor off freed, after 40 dated nights under `--keep-last 3`. The figure for a year was not measured.

| Each night | Estimated, MB | Freed, MB |
|---|---|---|
| A compressed dump | 12.0 | 12.0 |
| Another 4% of the files change | 9.1 | 7.8 |
| A dump of new text | 43.6 | 9.5 |
| The same 4% change | 9.0 | 1.5 |

The estimate took a job's interval from its last two snapshots. One repeated backup made it 13 times too high, and freed snapshots 9 times too low. It now takes a median, and counts the backups in between.

The gap after a clock is set back stays. A lone site that is down for a week, and whose clock then goes on from where it stopped, has the same disks as one that was never down.

The planner's 22 cases for old marks are all in `oldrecords_test.go`. The five changed tests on real processes only turn the floor off. Without the floor, `TestAnAttackThatLooksLikeARotationLeavesAGoodSnapshot` fails in all three cases.
