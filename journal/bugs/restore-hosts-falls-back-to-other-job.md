# If a job's newest snapshot is out of reach and has a new path, `restore-hosts` restores a small hourly job in its place, and not last night's, which the site has.

**Found by:** A model that wrote none of the code, testing `restore-hosts` after the loss of a site.

**Promise:** "If the newest can't be had, the newest that can is restored" (help of `restore-hosts`), and `stale` means "An older one is back, because no reachable site has the newest" (docs/disaster.md).

**Showed as:** A nightly job saves `srv/*`, and an hourly one `srv/db`. One night `srv` has a new folder, and the site is lost before the other has all of that snapshot. `restore-hosts` says `stale` and exits 1, as it should. But it has restored only `db`, and says nothing of `www`, although the surviving site lists last night's snapshot of both. Without the hourly job, both are back.

**Cause:** `record.DistinctJobs` drops both older jobs, since the snapshot that can't be had names all of their paths. `Fleet.Locate` in `internal/host/latest/fleet.go` then puts one snapshot in its place: the newest that shares any source with it. It does not go on to those that have the other sources.

**Fix:** A job counts as replaced only by snapshots that can be had. For the sources that are still missing then, `Fleet.StandIns` goes on to older jobs of any age. Each has its own line in the summary.

**Test:** `TestEachSourceOfASnapshotThatIsOutOfReachComesFromAnOlderOne`.

**Cost:** Up to 16 more requests for a job of which nothing can be had.
