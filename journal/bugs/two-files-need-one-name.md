# A backup exited 0 with one of two files that needed one name

**Found by:** The model that wrote the rules for contested names.

**Kind:** loss

**Promise:** A file that existed throughout a backup is in the snapshot under one of its names, or the backup does not exit 0.

**Showed as:** A saved file left the sources, and one from ahead of the walk took its name. The snapshot had only the second.

**Cause:** The folders looked as they do after `mv new old`, which deletes the first file.

**Fix:** [One rule for contested names](../contested-names.md). The backup hears of renames from its start, and asks whether the saved file still exists. If so, that stays, and the backup exits 3.

**Test:** `TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed` and `TestATreeThatChangesDuringItsBackupLosesAndExposesNothing`.

**Cost:** A call for each folder, and the watch.
