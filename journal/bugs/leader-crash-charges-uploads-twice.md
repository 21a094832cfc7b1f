# A backup that is within its host's quota is refused for the quota if the site's leader crashes under it.

**Found by:** A model that wrote none of the code, testing a record of clients' requests under faults.

**Promise:** While at most one node of a site is out, no request fails (docs/dev/drill.md). A quota goes by sizes after deduplication, and refuses a backup that would exceed it (docs/monitoring.md).
The manual says only that a change of leader can let a host add more.

**Showed as:** Under a quota of 13 MB, a host's first and only backup, of 12 MB, exits 1 with "would take host web0 past its quota" when the leader is killed during the upload. It is saved when a follower is killed.
With more room it is saved, and the excess stays: `usage` gave 23.2 MB for 20 MB. In a long record, two hosts had their ninth backup of 200 KB refused under a quota of 2 MB, after a node had stopped under an earlier one.

**Cause:** An upload is charged, and the charge is told to the catalog, before the upload is stored. The list that tells a repeat from a new upload (`attempt.uploads` in `internal/admin/usage/repeats.go`) is only in the leader's memory.
So the new leader starts from the told `Added`, and charges again for every upload that was under way and is sent again. That is at most what a host has in flight, so it matters for small quotas and for hosts near theirs.

**Fix:** A new leader treats each unsettled attempt like [one of which a commit has found chunks missing](failed-commit-uses-up-quota.md). The backup may send up to its quota again, and its commit takes back what came twice.

**Test:** `TestANewLeaderChargesOnceForAnUploadThatWasUnderWay`.

**Cost:** After a change of leader, a backup that is past its quota may be refused only at its commit. The refund goes by counts of chunks, so it falls short if the backup then also sends chunks that the site already had.

That estimate erred [both](leader-crash-refunds-too-little.md) [ways](leader-crash-refunds-too-much.md), and has been replaced.
