# `restore-hosts` leaves out a monthly job without the promised warning, once a policy has thinned the nightly one.

**Found by:** A model that wrote none of the code, testing recent changes to restores.

**Promise:** "A warning also names a job that used to run beside the others and has not for eight days, such as a monthly one" (docs/disaster.md).

**Showed as:** A dataset has 55 nights of a job for `srv`, and two runs of a monthly job for `archive`, the last 20 days ago. The policy is `--keep-daily 14`, which keeps both of those. `restore-hosts` exits 0, and neither restores nor names the archive. Without the policy, it warns.

**Cause:** `record.JobsAt` in `internal/format/record/current.go` calls a job idle only if its unexpired snapshots take turns with those of a current job. The policy has expired every nightly snapshot from before the last monthly one. A job that has only one snapshot is never named either.

**Fix:** A job whose last two snapshots are more than eight days apart is named too, whether or not it is seen to take turns. A job with only one snapshot is still not named, nor is a frequent one that stopped before the oldest kept snapshot of the others: they look like a single backup by hand, and like a job that was edited.

**Test:** `TestAMonthlyJobIsIdleThoughTheNightlyOneWasThinned`.

**Cost:** A job that was given up is also named, if a policy keeps its snapshots that far apart.
