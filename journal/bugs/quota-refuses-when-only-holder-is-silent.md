# A rebuilding site refused an unchanged host for its quota, if one site answered and the holder of the host's large snapshot did not

**Found by:** A model that wrote none of the code, as a lead. The model that looked into it showed it on real processes.

**Promise:** If a rebuilding site can't ask the other sites, a backup may add the size of the host's largest snapshot on top of the quota (docs/monitoring.md).

**Showed as:** A host's 30 MB were only at s0, which was down. Its 5 MB of another dataset were also at s2. At s1, which was rebuilding, a backup of the same 30 MB exited 1 under a quota of 45 MB.

**Cause:** `discount` in `internal/admin/usage/elsewhere.go` made the allowance only if no site at all answered. s2 did, and knew none of the chunks.

**Fix:** The allowance is the size of the largest snapshot of which no holder has answered.

**Test:** `TestARebuildingSiteAllowsForASnapshotWhoseOnlyHolderIsSilent`.

**Cost:** A host can use the allowance in more cases. As before, each of its backups gets it anew.
