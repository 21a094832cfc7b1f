# `restore-hosts 'web-*'` said nothing of matching hosts that had nothing to restore

**Found by** a model that wrote none of the code, testing retention and reports.

**Showed as** exit 0, although one host was all in the trash and another had never backed up.

**Cause.** A pattern failed only if it matched no job at all.

**Fix.** The command takes the report's `in_trash` and `never_seen`, and names those that match as failed. So `expect --never` excuses a host in both.

**Test.** `TestEachPathOfOverlappingJobsGetsItsNewestFiles`.

**Cost.** One report for each run.
