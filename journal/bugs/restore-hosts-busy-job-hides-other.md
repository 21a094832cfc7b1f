# `restore-hosts` left out last night's job if another had run 256 times since

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0 without `/home`.

**Cause.** Only the newest 256 snapshots were searched. `report` had the same bound.

**Fix.** The whole dataset is searched, and `report` goes back by time.

**Test.** `TestCurrentJobs` and `TestARegularJobThatStopsStaysLateForDays`.

**Cost.** Listing the jobs reads all of the matching datasets' records.
