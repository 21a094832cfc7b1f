# `restore-hosts --before` leaves out a host's nightly job without a word, and exits 0, once a policy has thinned it beside a weekly one.

**Found by:** A model that wrote none of the code, testing the host's commands.

**Promise:** "If several jobs share a dataset, each one that ran in its last eight days is restored", and "after ransomware, go back in time with `--before`" (docs/disaster.md).

**Showed as:** A dataset has two months of a nightly job for `srv`, and of a Sunday job for `srv/archive`. The policy is the manual's, `--keep-daily 14 --keep-monthly 12`. `restore-hosts --before` a day three weeks back restores only the archive, and says "1 restored, 0 doubtful, 0 stale, 0 failed". The nightly job ran on that very day, and its snapshot of eleven days before is listed, and is what `dump DATE` gives.

**Cause:** `record.CurrentJobs` in `internal/format/record/current.go` judges whether a job still ran by its unexpired snapshots before that time. A policy thins each job by itself: 14 dailies of a weekly job reach back 14 weeks, while the nightly job has only month ends there. So the nightly job looks given up. `Fleet.Later` would warn, wrongly, that it has no snapshot from before then, but `hasLike` in `internal/host/latest/fleet.go` drops even that if one job's source lies in the other's.

**Fix:** A job that has snapshots both before and after that time counts, however old the earlier one is, and shows as `stale`. A job that has none from before is named even if it overlaps another that still runs. One that used to take turns with a current job, and is left out for its age, is named too, also without `--before`.

**Test:** `TestAsAnAdministratorWould/restore-hosts-jobs`.

**Cost:** A job that was resumed after a long pause is restored, as `stale`, for a time within the pause.
