# Ransomware that renames over a fifth of the names that a job's wildcard matches is not flagged, although the good snapshots stay.

**Found by:** Reading the code.

**Kind:** wrong answer

**Showed as:** All files under `docs/*` were encrypted and renamed, and `report` had no finding.

**Cause:** The new names make a new job, and `kin` in `internal/front/kin.go` compares a new job only with those of whose sources it has four fifths.

**Tried:** Nothing yet. Comparing with any job of the same parent folder would flag each job whose path has a date in it.

**How to avoid it:** Name the folder, and not a wildcard in it.

**Test:** `test/known/retention/renamed-sources-hide-ransomware.py`
