# `--path` took all or none of a fenced host's central job

**Found by:** A model that wrote none of the code.

**Showed as:** After a job's path was corrected, `forget --path` of the wrong path forgot the right snapshots too.

**Cause:** One manifest's answer was remembered by the job, and a central job keeps its identity when its paths change.

**Fix:** An answer is remembered by the hash of the sources, which has a type of its own.

**Test:** `TestAPathMatchesOnlyWhereItIsKnownToBeASource`, and `TestEveryCommandMeansTheSameSnapshotsInEveryTwin`.

**Cost:** A central job's abridged snapshots from 0.6 have neither marks nor a hash. `--path` can rule those out, but never in.
