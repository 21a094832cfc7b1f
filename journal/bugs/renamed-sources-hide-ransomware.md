# Ransomware that renamed over a fifth of the names under a job's wildcard was not flagged

**Found by:** Reading the code.

**Showed as:** All files under `docs/*` were encrypted and renamed, and `report` had no finding. The good snapshots stayed.

**Cause:** The new names make a new job, and `kin` in `internal/front/kin.go` compared a new job only with those of whose sources it had four fifths.

**Fix:** A source also counts if its folder has a new one with another ending, which [may be its encrypted form](slow-attack-renames-photos.md). Comparing with any job of the same folder was rejected: it would flag each job whose path has a date in it.

**Not covered:** Unrelated names that keep the old ending, which a dated path has too.

**Test:** `TestRenamedSourcesHideNoRewrite`.

**Cost:** None unless a new job has paths with new endings in the folders of another.
