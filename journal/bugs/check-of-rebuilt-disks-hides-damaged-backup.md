# `check --from` passed over a damaged backup from before a rebuild

**Found by:** A model that wrote none of the code.

**Showed as:** It said that every snapshot was whole, and the restore then failed.

**Cause:** The reader took every snapshot of an earlier catalog for one that was still arriving, and so hid it if a chunk was missing.

**Fix:** That exception is gone. A snapshot counts as listed if its own catalog had listed it.

**Test:** `TestARebuiltSiteNamesTheBackupThatOnlyItsOldDisksHave`.

**Cost:** `check --from` exits 1 if it is given a few disks of an earlier lineage, whose other disks had part of an only copy.
