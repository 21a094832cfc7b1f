# `restore-hosts` leaves out a job that runs every night, and exits 0, if a later job names its paths and one more but excludes a part of them.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "If several jobs share a dataset, each one that ran in its last eight days is restored" (docs/disaster.md). For `latest:/PATH`, a job that has what the newer one excludes is taken, or "a warning names it" (docs/restore.md).

**Showed as:** A nightly job saves all of `srv`. An hourly one saves `etc` and `srv` with `--exclude scans`. They take turns twice. `restore-hosts` says "1 restored", and `srv/scans` is missing. `restore latest:/srv` leaves it out with no warning, and `test-restore --host` passes without reading the nightly job. If the nightly job names any other path as well, all three are right.

**Cause:** `record.DistinctJobs` in `internal/format/record/current.go` drops a job once newer ones name all of its paths, taking that for a path that was added. It does not ask whether they hold those paths whole, or whether the job has run again since the other began. `candidate.beats` in `internal/cli/choose_share.go` uses it too, and returns before it looks for a gap. The fix of restore-hosts-drops-excluded-files is never reached.

**Fix:** `record.JobsAt` keeps a job that has taken turns with the one that names its paths, for `restore-hosts`, `test-restore` and `report`. Until they have, the records look just like one job that has gained a path. Then `restore-hosts` compares the manifests: it restores the older job if the newer one plainly leaves something out, and warns if that may have been deleted instead. `latest:/PATH` looks for a gap too. The sites now say which jobs seem replaced, since the client sees only the newest snapshot of each. Restoring every such job was rejected: a wildcard that gains a name would bring back deleted files, and count as stale.

`test-restore` and `report` go by the records alone, so they take in the older job only once each has run between two runs of the other.

**Test:** `TestAsAnAdministratorWould/restore-hosts-jobs` and `TestCurrentJobs`.

**Cost:** For eight days after a job gains a path, `restore-hosts` and `latest:/PATH` compare two manifests. If the job has exclusions they may warn, and `restore-hosts` may bring back a deleted file, with a warning. A name that comes and goes twice under a wildcard makes two jobs for eight days.
