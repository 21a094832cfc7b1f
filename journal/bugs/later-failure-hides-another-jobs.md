# When two jobs of a dataset failed, `report` showed only the later one

**Found by** a model that wrote none of the code.

**Showed as** the first job's error leaving `report`, the console and the metrics when the second job failed.

**Cause.** Failures were stored for each job, but a row had room for one.

**Fix.** A row has `failures`, with all that stand. `failure` is still the last.

**Test.** `TestEachJobStandsAloneAndNoViewerSeesItsPaths`.

**Cost.** None.
