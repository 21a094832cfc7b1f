# `test-restore` passes without reading or naming a monthly job that shares its dataset

**Kind:** wrong answer

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** `test-restore --host` reads "all of a host's newest snapshots", and exits 1 if one is not whole (docs/monitoring.md). "It reads each job's newest" (CHANGELOG.md).

**Showed as:** A monthly job and a more frequent one take turns in one dataset. Twelve days after its last run, the monthly job's data rots on all nodes. `test-restore` exits 0 and does not name it, although it can't be restored. After five days it exits 1. By the code, the scheduled test skips it in the same way.

**Cause:** `testNow` and `testDue` in `internal/observe/testrestore` take `Catalog.Jobs`, which returns only `Current`. `record.JobsAt` has the job under `Idle`, by which `restore-hosts` warns of it.

**Fix:** `Catalog.Jobs` returns the idle jobs too, for the command and for the schedule. A job with a single snapshot, over eight days older than its dataset's newest, can't be told from a one-off backup, and [is still left](test-restore-skips-job-that-ran-once.md) to `check --read-data`.

**Test:** `TestATestRestoreReadsAJobThatRunsSeldom`.

**Cost:** A job that has really stopped is tested until its snapshots expire.
