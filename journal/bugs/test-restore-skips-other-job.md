# `test-restore` read only one of a dataset's jobs

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0 although the other job's data had rotted.

**Cause.** It took one snapshot for each dataset.

**Fix.** The command and the schedule read every current job, and a pass is recorded only if all of them pass.

**Test.** `TestEachPathOfOverlappingJobsGetsItsNewestFiles`.

**Cost.** More is read of a dataset with several jobs.
