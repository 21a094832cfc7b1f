# Two healthy sites listed different snapshots for ever

**Found by:** A model that wrote none of the code.

**Showed as:** A wiped site had read part of a trimmed catalog when its source was rolled back to before the checkpoint. Both became healthy. The source listed an old snapshot as being at both, and the other never heard of it.

**Cause:** A vector passes over dropped records at once, and the checkpoint that makes up for them comes last. With the checkpoint lost, they mattered again, and nobody sent them. In the catalog's model the same lost listings, expiries, releases, settings and events.

**Fix:** A site that has passed over records reviews its logs once it is synced, and names its holes in `lacks` records. Each site that holds a record in one says again what still matters. A snapshot gets a new life with its hold and lock, and a setting or event is repeated with its own signature and clock. It needs format 5 between the sites.

Two other designs were dropped. A checkpoint by the rebuilt site needs no new record, but frees what may be a job's only backup. Fetching the holes' records breaks the causal order on which every table rests.

**Test:** `TestSitesAgreeWhereverARollbackCutsAReplayShort`, `TestASnapshotThatAReplayHasMissedKeepsItsHoldAndLock` and `TestSitesAgreeAfterRandomHistoriesAndHalfAReplay`.

**Cost:** A site that is added, rebuilt or rolled back past a checkpoint makes three passes over its records in the background, and writes about 20 bytes for each hole. This was not measured on a large catalog.
