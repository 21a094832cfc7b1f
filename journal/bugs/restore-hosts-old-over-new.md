# `restore-hosts` wrote an older snapshot's files over the newest

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0 with the older `/home`, after backups of `/etc`, of both, and of `/home`.

**Cause.** A job was looked up as the newest snapshot that shared any path, and jobs were written newest first.

**Fix.** A job is looked up by its identity, and the oldest is written first.

**Test.** `TestEachPathOfOverlappingJobsGetsItsNewestFiles`.

**Cost.** Where jobs overlap, a file that only the older one has comes back too, unless `--delete` is given.
