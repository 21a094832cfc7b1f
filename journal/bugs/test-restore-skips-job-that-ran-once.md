# `test-restore` passes without reading a job that has one snapshot, over eight days old

**Found by:** A model that wrote none of the code, testing the gaps that earlier fixes left.

**Kind:** wrong answer

**Promise:** `test-restore --host` reads "all of a host's newest snapshots" (docs/monitoring.md).

**Showed as:** A monthly job shares a dataset with a nightly one, and has run once. Twelve days later its data rots on all nodes. `test-restore` exits 0 and does not name it, although it can't be restored. After five days it exits 1.

**Cause:** `JobsAt` in `internal/format/record/current.go` takes such a job for a one-off backup, and lists it neither as current nor as idle.

**Fix:** None built. Reading every such job would read the whole history of a host whose list of paths differs each night, and the schedule would never end. Naming them as not read needs a new field in the reply.

**Test:** `test/known/operator/test-restore-skips-job-that-ran-once.py`.
