# After a site is retired with a thousand snapshots that only it had, the other sites never collect by themselves

**Found by:** A model that wrote none of the code, testing the core.

**Promise:** Sites collect the garbage by themselves (docs/retention.md). Once a dead site is retired, the freeing of space no longer waits for it (docs/runbook.md).

**Showed as:** s1 was destroyed when s0 had heard of 1,100 of its backups but not copied them, and was retired. A snapshot of 30 MB was then forgotten at s0. Its space had not come back after 400 s,
and `gc` freed it at once. With 900 such backups s0 collected by itself after five minutes. `status` showed nothing pending and no problem. The script takes eight minutes, because of that wait.

**Cause:** `schedule.due` in `collect/schedule.go` lets a site with 1,000 pending snapshots catch up before it collects. `Counts.Pending` includes the lost ones, which never arrive.
So nothing is collected until the site is down to the room that it keeps for its hosts.

**Fix:** The schedule counts as a backlog only the pending snapshots whose manifests a collection would wait for, which is the collection's own rule (`needsManifest`). It also missed a freed snapshot if another was committed between the same two looks, since it watched only the total. It now also watches `Catalog.Freed`, a count that is kept in memory, so that the replicated state is as before.

**Test:** `TestLostSnapshotsAreNoBacklog`, `TestAFreedSnapshotIsNoticedAlthoughAnotherTookItsPlace` and `TestSchedule` in `internal/snapshots/collect`.

**Cost:** With 1,000 or more pending snapshots, the leader reads through them for about a hundredth of its time.

**Still so:** If the leader changes between the freeing of a snapshot and the collection, that waits for the next change and the usual six hours.
