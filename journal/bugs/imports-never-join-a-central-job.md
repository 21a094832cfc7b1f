# Imports never joined a central job's history

**Found by:** A model that wrote none of the code.

**Showed as:** A policy kept its full count twice, once for the job and once for the imports.

**Cause:** A central job is known by its name, and an import by its paths.

**Fix:** The site files an import under the central job of its dataset, if it has that job's paths. Taking every import into the dataset would let a policy expire one folder's history for another's.

**Test:** `TestAnImportWithACentralJobsPathsJoinsThatJob`.

**Cost:** The job must be set first, and must have run if it has wildcards. Earlier imports stay a job of their own.
