# Ransomware that leaves a new name under a wildcard is not flagged if a second job of the dataset saves one of the same paths.

**Found by:** A model that wrote none of the code, testing the flags for rewritten data.

**Promise:** If the paths have changed, as when a wildcard matches a new name, the site compares the backup with the last good one of the old paths.

**Showed as:** One job saved `homes/*`, and another `homes/settings`. All files were encrypted, and a ransom note was left in `homes`. The next three backups had no flag, `report` had no finding, and `restore-hosts` restored the encrypted files with exit 0. Without the second job all three are `rewritten`, and it exits 3. The good snapshots stay, since they are of another job.

**Cause:** `kin` in `internal/front/kin.go` returns the first job of whose sources the backup has four fifths, and that is whichever ran last. The small job qualifies, and shows no loss. The backup then counts as good, so no later one looks at other jobs.

**Fix** A new job's first backups are compared with every job whose sources they have, of the last 16.

**Test** `TestASmallJobHidesNoRewriteOfALargeOne`.

**Cost** None.
