# A revocation that was entered again from `revoked.txt` could lose its `--only`

**Found by:** A model that wrote none of the code, reading a fix. A unit test confirmed it; it was not shown on real processes.

**Showed as:** The leader made a revocation again, in full, that had been made with `--only`. That would end what the holder had issued.

**Cause:** `restoreRevocations` entered the file's lines in random order, 500 at a time. A leader that lacks the file, or one at another site, could see a revoked key before the mark that its revocation is complete.

**Fix:** The lines go in by key, and what qualifies a revocation comes before it (`Register.lost`). So it does not matter where a batch or an exchange ends.

**Test:** `TestRevocationsThatAreEnteredAgainStayAsTheyWere`, which fails if the lines are not sorted.

**Cost:** None.
