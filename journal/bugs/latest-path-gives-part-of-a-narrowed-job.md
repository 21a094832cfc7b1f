# `latest:/srv` gave only a part once a central job had been narrowed

**Found by:** A model that wrote none of the code.

**Showed as:** The restore exited 0 without a warning, and lacked a folder that the snapshot before had.

**Cause:** The search passed over all older snapshots of a job that it had seen, as if they had the same paths.

**Fix:** It passes over only those that were told the same paths. A central job's snapshots now note a hash of the paths as written.

**Test:** `TestAChangeOfACentralJobsPathsIsNoDeletion`.

**Cost:** One more round trip for each earlier list of paths.
