# After a large `forget`, `trash` listed snapshots twice

**Found by:** A model that wrote none of the code.

**Showed as:** 6,000 forgotten snapshots gave 7,149 lines. Beside `trash empty`, a listing left some out.

**Cause:** Its pages went by a key that changes when a snapshot's trash period starts, and again when it is released.

**Fix:** They go by ID. Up to 50,000 IDs are sorted for each page, and a larger trash is found by reading each snapshot once, so no new index is stored.

**Test:** `TestPagesOfTheTrashNameEachSnapshotOnceWhileItsStateChanges`.

**Cost:** Listing a trash of over 50,000 reads the whole catalog. `trash` is now sorted by dataset and date.
