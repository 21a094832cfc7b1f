# The packaged PostgreSQL hook left out a database that took no connections

**Found by:** A model that wrote none of the code.

**How it showed:** After `ALTER DATABASE ledger ALLOW_CONNECTIONS false`, each dump lacked that database, and each run was `saved`.

**Cause:** The hook took the exit status of `pg_dumpall` for completeness. That program passes over such databases, and Debian's wrapper over all clusters but one.

**Fix:** The hook asks for closed databases before and after the dump, and for Debian's other clusters, and writes their names to a pipe that the run gives it. The run is then partial. A stream can't carry anything forward, so a new omission counts as dropped, and the sites keep the snapshot before. An exit code for partial output was rejected: `psql` and `mysqldump` use 3 for failures. So was failing the run, which would save none of the other databases.

**Test:** `TestTheHookForPostgreSQL`, `TestTheHookForPostgreSQLNamesOtherClusters` and `TestWhatAHookLeavesOutMakesItsSnapshotPartial`.

**Cost:** One new variable for hooks. A stopped cluster that was left behind by an upgrade also makes the run partial. A database that is closed and opened again during one dump is not noticed.
