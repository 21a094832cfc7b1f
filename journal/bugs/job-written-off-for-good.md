# A job that was removed and later set again was never late

**Found by:** A model that wrote none of the code, testing central jobs.

**Showed as:** The manual ends `job_removed` with `expect --dataset NAME --never`. When the job was set again, `report` showed neither missed nights nor failures.

**Cause:** The expectation outranked the job.

**Fix:** One that names the dataset has no effect while a job of that name is due. One for the whole host still has.

**Test:** `TestAJobThatWasWrittenOffIsDueWhenItIsSetAgain` in `internal/observe/report`.

**Cost:** None.
