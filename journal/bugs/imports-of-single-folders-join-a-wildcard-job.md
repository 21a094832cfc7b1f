# Imports of single folders all joined a central job with a wildcard

**Found by:** A model that wrote none of the code.

**Showed as:** Under a job for `/home/*`, a daily policy expired one user's imports for another's of the same day.

**Cause:** A recent fix, for [imports that never joined](imports-never-join-a-central-job.md), took any part of what a wildcard matches for all of it.

**Fix:** That guess is gone. An import joins only with exactly the job's paths, or exactly the sources of one of the job's snapshots.

**Test:** `TestAnImportWithACentralJobsPathsJoinsThatJob`.

**Cost:** Under a wildcard, an import that comes before the job's first run, or has other folders, is a job of its own. A policy then keeps more.
