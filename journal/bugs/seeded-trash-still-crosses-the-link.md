# After `seed import` has brought its trash, a rebuilt site goes on fetching that over the link, and stays unhealthy

**Found by:** A model that wrote none of the code, testing seed disks with trash.

**Promise:** The disks get all that the site last said that it had, its trash too, and the link brings only what they do not (docs/moving-in.md).

**Showed as:** s1 was wiped while a snapshot of 30 MB was in the trash, in a dataset that had a later one. It started behind a link of 1 Mbit/s, and five seconds later the disks were imported, with every chunk.
s1 went on fetching the same data, and said "1 snapshot in the trash must be fetched again from other sites" for 39 s, 55 s, and in one run over 200 s. With both snapshots listed it is healthy within a second.
With no later snapshot in the dataset it was healthy at once too.

**Cause:** The import ends with one `Scheduler.Recheck` (`internal/mesh/schedule/pending.go`), which marks only transfers that are active or parked. The debug log shows that it checks the later snapshot and not the one in the trash,
whose segments stay on the link, and which is first checked when those have ended. That transfer has probably made way for the later snapshot, and so is not active at that moment.

**Fix:** That guess was right. A transfer that has made way keeps the segments that are under way, and its next check waited for them. `Recheck` now marks every transfer that has segments, so the check comes with its turn, and the segments are called off.

**Test:** `TestARecheckReachesASnapshotThatHasMadeWay`.

**Cost:** None.
