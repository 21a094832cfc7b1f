# Empty imported snapshots displaced the good ones

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** The imports had no flag, and `--keep-last 3` expired every good snapshot.

**Cause:** Imports were judged neither at commit nor by the policy.

**Fix:** An import is compared with those dated before it. If they arrive in another order, the policy compares their sizes.

**Test:** `TestABackupIsComparedWithAllThatItCouldDisplace` in `internal/front`, and `TestWhatIsKept` in `internal/mesh/retention`. In `TestHistoryIsImportedAfterNewerBackupsInAnyOrder` the real backup had 5 bytes and the imports 19, so it was shrunken; it now has 18.

**Cost:** Imports that arrive newest first are not compared by content.
