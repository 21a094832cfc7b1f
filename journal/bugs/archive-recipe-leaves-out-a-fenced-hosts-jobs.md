# The manual's line for an archive of all jobs took one job of a fenced host

**Found by:** A model that wrote none of the code.

**Showed as:** The archive passed `check`, and had one job of three.

**Cause:** The line told jobs apart by their paths, which are all `/` under a fence. It also read one site's list.

**Fix:** `snapshots --json` names the job, and the line groups by that and uses `--everywhere`.

**Test:** `TestSnapshotsTellsTheJobsOfAFencedHostApart`.

**Cost:** None.
