# `restore-hosts` brought back deleted files that a wildcard had once matched

**Found by** a model that wrote none of the code.

**Showed as** an old SQLite log beside the new database, which left 1 of 100 rows, with exit 0.

**Cause.** Each set of matched names counted as a job of its own.

**Fix.** A snapshot carries a hash of its patterns as they were written, and the command leaves out an older job with the same hash if all that it adds was surely deleted. The recipe could not serve: it is the same for two jobs that rewrite one list, or differ in a variable.
Snapshots of release 0.4 have no such hash, and neither have those whose wildcard the shell matched.

**Test.** `TestAsAnAdministratorWould/restore-hosts-one-night`.

**Cost.** About 25 bytes in the record of a snapshot with patterns.
