# A job that has stopped is no longer `late` once a policy has thinned the other job of its dataset.

**Found by** a model that wrote none of the code, testing a fix

**Promise** `report` says `late` when the newest backup is over 26 hours old, for days if the job ran regularly.

**Showed as** Two nightly jobs shared a dataset under `--keep-last 2`, and one stopped. Two and three days later `report` had no finding. Without the policy it says `late` on both mornings.

**Cause** `currentOf` in `internal/observe/report/current.go` takes a job for given up unless an unexpired snapshot of the newest job is older than its last one. A policy expires exactly those. 81cd221 has it too; the fix for stopped jobs left it.

**Fix** A job now counts as running beside the newest unless that one is seen to have begun after it, or has taken in its paths. Expired snapshots count as evidence, and the records' own count of earlier backups stands in for those that are freed. Looking only at the trash, my first idea, would have failed again with a short trash period.

**Test** `TestAJobThatStopsStaysLateWhenAPolicyThinsTheOther`.

**Cost** A host that changes to other paths, and whose first new snapshots are freed within ten days, is `late` for the rest of those days.
