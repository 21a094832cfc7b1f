# A host's second job of the night sent its first job to the end of a backlog

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** Tonight's database arrived behind all 12 superseded snapshots of other hosts.

**Cause:** A dataset had one newest snapshot, whatever its jobs.

**Fix:** Each current job of a dataset has a newest snapshot that leads, for at most 16 jobs. History and the turn in a round stay the dataset's. With a turn for each job, a host that names a new folder each time would never let a round end.

**Test:** `TestEachJobsNewestGoesBeforeHistory` and `TestOfManyJobsThatRanOnceOnlyTheLastGoBeforeHistory` in `internal/mesh/schedule`, and `TestWhatIsLaterThanAllThatTheSiteListsOfItsJobMayLead` in `internal/mesh/replicate`.

**Cost:** If each backup names a new folder, up to 16 of the last eight days are fetched side by side, so none of those is a delta base for another.
