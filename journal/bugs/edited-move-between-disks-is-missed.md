# A file that moved between disks onto a saved name and was edited was missed

**Found by:** The model that wrote the rules for contested names.

**Kind:** loss

**Promise:** A file that existed throughout a backup is in the snapshot under one of its names, or the backup does not exit 0.

**Showed as:** The snapshot had only the saved file, with exit 0. No release had this bug.

**Cause:** Only the copy's old time of modification told it from a new log, and the edit had renewed that.

**Fix:** `mv` also copies the access time, which an edit leaves alone. That time now counts too. A copy that is also read before the sweep comes still looks like a new log.

**Test:** `TestAFileThatMovesBetweenDisksOntoASavedOneAndIsEditedIsSaved`.

**Cost:** None.
