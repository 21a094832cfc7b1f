# After years were imported, ransomware was not flagged for two months

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** After three yearly imports and 30 quiet nights an attack had no flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The imports were taken for consecutive nights, so replacing everything looked usual.

**Fix:** The history of replacements begins afresh after an import that is four weeks older, or more than a day older than the first real backup.

**Test:** `TestABackupIsComparedWithAllThatItCouldDisplace` in `internal/front`.

**Cost:** None.
