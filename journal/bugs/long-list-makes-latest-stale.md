# `latest --path` passed over a snapshot with a long list of paths

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** Exit 0 with the last snapshot from before the list passed 4 KiB.

**Cause:** The record had only the common folder, and `--path` wants the very path.

**Fix:** The record shows that it is abridged. For such a snapshot the site looks the path up in the manifest. Matching any path in the folder would have chosen another job's snapshot. `snapshots --path` still goes by the record alone.

**Test:** `test/e2e/testdata/host/long-lists.sh`.

**Cost:** A few manifest reads for each such job.
