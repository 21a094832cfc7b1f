# Old machines that were running when their site was rebuilt say for ever that they must be kept running

**Found by:** A model that wrote none of the code, testing the rebuild of a site beside its running old machines.

**Promise:** The sites copy what only the old machines have. Stop them for good when their `status` says so (docs/disaster.md).

**Showed as:** s0 was rebuilt at new addresses while its old machines took backups. They stood down, s1 soon listed every snapshot, and `site lost` was empty. Their `status` went on saying "keep them running, since they may have snapshots that no other site has copied",
in four runs of four. It was the same when they had been cut off while the new ones started. Once restarted, they said within seconds that they could be stopped.

**Cause:** `StillNeeded` (`internal/snapshots/catalog/machines.go`) is true while the catalog is replaying, and these machines stay so: `report` there is refused as rebuilding. By the code, they learn of the new machines from records (`Catalog.Forgotten`), which begins
a replay with no goal. A goal comes only with a summary. Other sites send one when a reply says `Replaying`, but nobody calls superseded machines, and their own link asks only when it connects (`peer.converse`).

**Fix** Superseded machines that are replaying ask for a summary themselves, since nobody calls them.

**Test** `TestSupersededMachinesAskForTheSummaryThatEndsTheirReplay`. Two tries at a test on real processes passed without the fix, and so did this one at first: a link that has just connected exchanges summaries anyway.

**Cost** None.
