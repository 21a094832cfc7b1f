# A renamed match of a wildcard made a host late

**Found by** a model that wrote none of the code.

**Showed as** a `late` finding for a dataset whose two jobs had both just run.

**Cause.** The job of the old matches was compared only with the dataset's newest job.

**Fix.** A job is no longer due once any job with the same recipe has begun after it.

**Test.** `TestAJobWhoseMatchesChangeIsNotLateBesideAnother`.

**Cost.** None.
