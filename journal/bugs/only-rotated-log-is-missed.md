# A rotation that keeps one log lost the newest

**Found by:** The model that wrote the rules for contested names.

**Kind:** loss

**Promise:** A file that existed throughout a backup is in the snapshot under one of its names, or the backup does not exit 0.

**Showed as:** With `rotate 1`, `compress` and `olddir` during the walk, the snapshot had the deleted log and an empty new one, with exit 0. No release had this bug.

**Cause:** A compressed log could win a name only at the head of a chain of renames, and here there is no chain.

**Fix:** [One rule for contested names](../contested-names.md).

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed` and `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing`.

**Cost:** None.
