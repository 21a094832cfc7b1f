# Two jobs with long lists of paths expired each other

**Found by:** A model that wrote none of the code, testing access.

**Showed as:** Under `--keep-last 3`, no snapshot of one of the two jobs was left.

**Cause:** A list of over 4 KiB was recorded as its common folder, and the recorded paths were the job's identity.

**Fix:** Version 3 of the record has a hash of the whole list, and `Snapshot.Job` is the one definition. An older record with one path may be such a list, so a policy reads its sources from its manifest, and keeps it while it can't. Keeping all of those would have stopped expiry for most hosts.

**Test:** `TestJobsOfOldRecordsAreReadFromTheirManifests` in `internal/mesh/retention`, `test/e2e/testdata/host/long-lists.sh`, and `TestLaterVersionsAreStable` for the format.

**Cost:** About 35 bytes a record. A long list that differs each night no longer expires, like a short one. The last old snapshots of a long list stay until they are forgotten, and so do those of one folder that has an exclusion among over 4 KiB of names. A node reads each old one-path manifest once after it starts, and remembers about 150 bytes for it.
