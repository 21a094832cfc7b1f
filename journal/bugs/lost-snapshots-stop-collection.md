# After a site is retired with a thousand snapshots that only it had, the other sites never collect by themselves

**Found by:** A model that wrote none of the code, testing the core.

**Kind:** broken promise

**Promise:** Sites collect the garbage by themselves (docs/retention.md). Once a dead site is retired, the freeing of space no longer waits for it (docs/runbook.md).

**Showed as:** s1 was destroyed when s0 had heard of 1,100 of its backups but not copied them, and was retired. A snapshot of 30 MB was then forgotten at s0. Its space had not come back after 400 s,
and `gc` freed it at once. With 900 such backups s0 collected by itself after five minutes. `status` showed nothing pending and no problem. The script takes eight minutes, because of that wait. `test/known/core/lost-snapshots-stop-collection.py` shows it.

**Cause:** `schedule.due` in `collect/schedule.go` lets a site with 1,000 pending snapshots catch up before it collects. `Counts.Pending` includes the lost ones, which never arrive.
So nothing is collected until the site is down to the room that it keeps for its hosts.

**How to avoid it:** Forget what `site lost` lists, or run `gc` regularly.

**Fix:** None yet.
