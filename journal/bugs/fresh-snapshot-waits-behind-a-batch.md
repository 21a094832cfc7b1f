# Tonight's backup waited behind a batch of missed snapshots

**Found by** a model that wrote none of the code. [Batches](../batches-of-snapshots.md) had caused it half an hour before, and no release has it.

**Showed as** a new backup of 300 kB that had not crossed a link of 4 Mbit/s after 45 s. Twelve hosts had each added 4 MB during a cut, and then 1 kB.

**Cause.** A batch was sized and ranked by what its snapshots' own backups had added. It then asked for all that they lacked, up to 256 MiB at a time.

**Fix.** A snapshot that lacks over 1 MiB goes alone. A batch asks for what its holders' links carry in 2 s, ranks by those bytes, and lists what is whole before it asks again.

**Test.** `TestASmallSnapshotOfTonightPassesABatchThatNeedsMuch`. On real nodes the backup now takes 2 s.

**Cost.** On a slow link a batch is checked once for each megabyte.
