# An encrypted disk image was not flagged if it had holes

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** An image with 30% holes became noise without a flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The loss was measured against the logical size.

**Fix:** It is measured against [the content that there was](duplicates-encrypted-unflagged.md).

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`.

**Cost:** None further.
