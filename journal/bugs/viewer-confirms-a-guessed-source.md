# A viewer could test guesses of a snapshot's sources

**Found by:** A model that wrote none of the code.

**How it showed:** `snapshots --path /srv/layoffs-2027` listed a snapshot only if the guess was right, with no audit entry.

**Cause:** The site matched a viewer's paths against the full record, and hid names only in the reply. That came from the fix of [an earlier bug](viewers-path-filter-matches-every-job.md), which made the filter work for viewers.

**Fix:** A request says whether it asks about names, and the place that hides names from viewers refuses it.

**Test:** `TestAViewerCannotTestAGuessOfAPath`, which replaces the test that a viewer can choose by path.

**Cost:** Viewers can't choose by path. The hash of a job's whole list of paths is still shown to them, and the manual says so.
