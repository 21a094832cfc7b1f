# `restore-hosts` leaves out a job that runs every night, and exits 0, if a later job names its paths and one more but excludes a part of them.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** wrong answer

**Promise:** "If several jobs share a dataset, each one that ran in its last eight days is restored" (docs/disaster.md). For `latest:/PATH`, a job that has what the newer one excludes is taken, or "a warning names it" (docs/restore.md).

**Showed as:** A nightly job saves all of `srv`. An hourly one saves `etc` and `srv` with `--exclude scans`. They take turns twice. `restore-hosts` says "1 restored", and `srv/scans` is missing. `restore latest:/srv` leaves it out with no warning, and `test-restore --host` passes without reading the nightly job. If the nightly job names any other path as well, all three are right.

**Cause:** `record.DistinctJobs` in `internal/format/record/current.go` drops a job once newer ones name all of its paths, taking that for a path that was added. It does not ask whether they hold those paths whole, or whether the job has run again since the other began. `candidate.beats` in `internal/cli/choose_share.go` uses it too, and returns before it looks for a gap. The fix of restore-hosts-drops-excluded-files is never reached.

**How to avoid it:** Give each job a dataset of its own.

**Fix:** None yet.
