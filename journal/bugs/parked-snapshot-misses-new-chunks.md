# A snapshot that no site could supply stayed hidden although its chunks had just come from a host

**Found by:** The model that changed the scheduler, running the tests.

**Showed as:** On a busy machine `TestCheckReadsDataAndANewBackupRepairsIt` once waited in vain for a damaged snapshot to be listed again. That run left no log, so this cause was found by reading, and then shown on its own.

**Cause:** Parked snapshots are checked again when the site gains a pack. One that was in the midst of a check at that moment was passed over, and then parked on what it had seen before. It waited for the next pack.

**Fix:** A check that parks its snapshot notes the packs as of its beginning.

**Test:** `TestChunksThatArriveDuringTheCheckOfAParkedSnapshotAreNotMissed` in `internal/mesh/replicate`.

**Cost:** None.

**Shown later:** With `GOMAXPROCS=32` and 36 processes on eight cores, that test waited in vain in 11 of 1,136 runs with this fix taken out, and in none of 1,426 with it. Pausing whole processes, in over 3,000 runs with the fix, broke nothing either.
