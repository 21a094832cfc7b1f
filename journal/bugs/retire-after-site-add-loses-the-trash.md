# After a move to an added site, `site lost` says that nothing is lost and `trash` offers seven days, but only the retired site had the trash

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** An expired snapshot can be undeleted for the trash period, and `trash` shows for how long (docs/retention.md). A retired site may be stopped once `site lost` is empty (docs/runbook.md).

**Showed as:** A snapshot is forgotten, s1 is added and becomes healthy, and s0 is retired. `site lost` says "No snapshot is lost." while s0 still runs, and s0 is wiped. `trash` at s1 shows the snapshot as one to undelete there "for 7d". `undelete` exits 1, since no site has it.

**Cause:** A site does not fetch a snapshot that expired before it had it, as docs/promises.md says. But `Expiry.lost` in `internal/mesh/expiry/lost.go` looks only at pending snapshots, so neither `site retire` nor `site lost` names those in the trash that no member has. `describe` in `snapshots.go` does not ask whether any site has the data.

**Fix** The fix of `old-machines-dismissed-with-only-trash`: a retired site that runs hands over its trash, and `site retire` and `site lost` count what no member has.

**Test** `TestTheTrashCountsAsOnlyThereAndARetiredSiteHandsItOver`.

**Cost** None.
