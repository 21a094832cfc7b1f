# A far date blocked a bucket's name

**Found by** a model that wrote none of the code. `bucket open --before 9999-12-31T23:59:59-03:00` made the leader panic, and later requests for that name hung.

**Cause.** In UTC that is the year 10000, which CBOR refuses. The panic then skipped the line that gave back the bucket's turn.

**Fix.** `bucket.IsDate` refuses the date where it enters. A lane gives back its turn, and fails the jobs of the run, whatever ends the run.

**Test.** `TestAFarDateIsRefusedAndHarmsNothing` and `TestAPanicFreesItsLaneAndFailsItsJobs`.

**Cost.** None.
