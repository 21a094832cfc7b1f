# Locks

## When a lock ends

A lock must outlast any wrong clock. Three rules were considered, and the last two were built.

| Rule | Result |
|---|---|
| One "certain time" for the site, which advances only with running time | It falls further behind with every stop, for ever, and a first wrong clock spoils it for good. |
| The leader records its clock beside the running time, and times a lock from the last reading before its date of writing | It trusts the writer's date. With that clock three days slow, another site deleted an object at once that had a default retention of two days. It had already needed one more field, for objects from a fast clock. |
| A lock has a date and a length, and each site counts the length from the lock's arrival | Chosen. It compares no two clocks. The readings and that field are gone. |

We had assumed that a site could not afford to know when each of 100 million versions had arrived. But every lock has the number of its write, so it is enough to note how far each log had got by some running time.
Dropping such a row only makes writes seem later, so old rows are thinned to a precision of 1% of their age. 30,000 writes in 17 hours leave 1,607 rows.

A change of a lock replaces its lives. It therefore takes over what is left of the old length. With the whole old length, each legal hold would start the lock again. With none, an extension to tomorrow would end a lock whose date a slow clock had put in the past.

The price is in [the manual](../docs/retention.md#locks).

A clock that is far ahead gives a lock a far date. Once it is put right, the site has the very state of one whose clock is slow, and `TestALockEndsOnlyByBothClockAndRunningTime` demands that such a lock stay.
For snapshots, running time alone would be enough in true time, unless that count is wrong too. But a lock could then end before the date that `lock` has printed. So the date stops counting only once the site has run for the longest lock, which no right date can outlast.
The longest lock is read when the lock starts to count. Reading it later would let the recovery kit take the date's protection from every lock. It costs one field and one more index row for a lock. With the default of ten years it helps only against clocks that are wrong by more, and locks from before format 6 and those of buckets keep their dates.

## Locks on snapshots

**A lock is a life.** A hold already wins over an expiry that was made apart, survives rollbacks and outlasts checkpoints, because it gives the snapshot a new life. A lock is the same record with a date and a length. A setting for each snapshot would have needed all of that again.

**No record ends a lock.** With one, the site with the worst clock, or with an intruder, would end it for all. Each site keeps one row for a locked snapshot, and its leader takes that through three stages: not yet counted, waiting for running time, and waiting for the date.
The first stage exists because the stored running time can be a minute old, and older after a pause. Counting from it would shorten the lock by as much.

The price is that a rebuilt site holds back space for a lock's whole length again. It could take the other sites' word for a lock's age, but then an attacker who rebuilds one of two sites needs only the other.

**A policy's lock is part of the commit.** These were considered:

| Where the lock is set | Window |
|---|---|
| In the leader's pass over the policies | 15 seconds to an hour |
| By the node that drafts the commit | While the gate checks the snapshot, a new policy is missed |
| In the entry of the site's log that commits it | None at a site that knows the policy. Chosen |

That leaves a site which is cut off or has just been rebuilt, and takes backups without knowing the policy. [A policy covers those too](policy-locks.md).

**A lost snapshot can't be forgotten either.** For a while it could go to the trash, since we feared that one locked backup which died with its site would stop collection everywhere for seven years. That guess was wrong: collection does not wait for a snapshot that was never whole at the site.
A model that wrote none of the code then unmounted three of six disks, and ran `disk accept-loss` and `forget`. When the disks returned, all 24 locked snapshots stayed hidden. In between, `gc` had freed 28 MiB that it kept for them before the `forget`. They still restored after an `undelete`.

The price is a locked snapshot whose manifest is damaged at every site. Collection then keeps its host's packs until the lock ends. Where the pack table can't tell those, as for a host that has used another's base, it frees nothing.

## What the simulation sees

Four mutations each take away one rule of snapshots' locks, and `--world locks` found each within eight seeds.
A fifth ended an object's lock by its date alone. With the drill's bucket programs and wrong clocks in a quarter of the seeds, 24 seeds did not find it, and those with buckets cost five to ten times as much. That world was dropped, so only the tests in `internal/buckets` guard that rule.
