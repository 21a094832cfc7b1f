# A partial backup lowered the bar for the next

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** 30 of 100 files passed for good after a partial night with 55, and `--keep-last 3` expired every good snapshot.

**Cause:** The partial snapshot counted as the last good one.

**Fix:** A complete backup is also compared with the last complete one, since it could displace that.

**Test:** `TestABackupIsComparedWithAllThatItCouldDisplace` in `internal/front`.

**Cost:** None.
