# A file that moved onto a saved name and was rewritten was missed

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file that existed throughout a backup is in the snapshot under one of its names, or the backup does not exit 0.

**Showed as:** After `mv z/next a/current; sed -i ... a/current` during the walk, the snapshot had only the old `a/current`, with exit 0. `git pack-refs` has the same shape. No release had this bug.

**Cause:** A file that was made during the backup never replaced a saved one, so that a new log would not.

**Fix:** [One rule for contested names](../contested-names.md). A new file that was renamed into place wins over a saved one that is deleted.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed` and `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing`.

**Cost:** On a live host, a file that is replaced by rename after it was read is read once more.
