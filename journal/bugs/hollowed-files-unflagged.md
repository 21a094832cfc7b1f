# A backup whose files had all become holes counted as good

**Found by:** A model that wrote none of the code, testing retention.

**Showed as:** 24 MB became holes without a flag, and `--keep-last 3` expired every good snapshot.

**Cause:** The comparison was skipped unless the commit had many new chunks, and holes are none.

**Fix:** It is never skipped. Content that gives way to under half as much is flagged even in a job that replaces its data nightly.

**Test:** `TestWhatEachNightIsTakenFor` in `internal/front`.

**Cost:** None further.
