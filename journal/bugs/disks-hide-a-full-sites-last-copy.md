# `latest` on a full site's disks overlooked its last copy of a job

**Found by:** A model that wrote none of the code.

**Showed as:** `restore latest --from` offered the job's first backup, although a later one was whole in the trash.

**Cause:** The offline reader had its own rule for `latest`, in which no expired snapshot stood in for a missing successor.

**Fix:** The site and the reader share one rule, in `internal/snapshots/latest`.

**Test:** `TestLatestTakesAnExpiredCopyOnlyIfTheSiteWould`.

**Cost:** None.
