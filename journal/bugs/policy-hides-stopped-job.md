# A job that has stopped is no longer `late` once a policy has thinned the other job of its dataset.

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** `report` says `late` when the newest backup is over 26 hours old, for days if the job ran regularly.

**Showed as** Two nightly jobs shared a dataset under `--keep-last 2`, and one stopped. Two and three days later `report` had no finding. Without the policy it says `late` on both mornings.

**Cause** `currentOf` in `internal/observe/report/current.go` takes a job for given up unless an unexpired snapshot of the newest job is older than its last one. A policy expires exactly those. 81cd221 has it too; the fix for stopped jobs left it.

**Right result** Expired snapshots also show that two jobs ran side by side.

**How to avoid it** Give each job a dataset of its own.

**Test** `test/known/retention/policy-hides-stopped-job.py`
