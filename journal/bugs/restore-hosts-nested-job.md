# `restore-hosts` left out a job when a later one saved a folder inside it

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0 with only `/srv/db` of `/srv`.

**Cause.** A job was dropped if a newer one touched any of its sources.

**Fix.** `record.CurrentJobs` is now the one rule for `restore-hosts`, `test-restore` and `report`. It drops a job only if newer ones name every one of its paths. Dropping those below a newer source was rejected: `/` may have left `/home` to another job.

**Test.** `TestCurrentJobs` and `TestEachPathOfOverlappingJobsGetsItsNewestFiles`.

**Cost.** After a path is taken out of a job, the old job is still restored for eight days, and counts as stale.
