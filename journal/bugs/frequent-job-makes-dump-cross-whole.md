# A gzip dump crossed the link whole each night if the host also had a frequent job

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** With 48 other backups between two dumps, the second took 5.2 MB and not 0.1.

**Cause:** A base of the same job was sought among only 32 neighbours.

**Fix:** Another job counts once towards the limit, however often it has run, and the limit is 1,024.

**Test:** `TestAJobsLastSnapshotIsItsBaseHoweverManyOthersLieBetween` in `internal/mesh/replicate`.

**Cost:** A check of a job that has no base reads all of its dataset's listed snapshots, or 1,024 on each side if each is a job of its own.
