# `export --host` failed while one of two keepers was down

**Found by:** A model that wrote none of the code.

**Showed as:** It exited 10 and wrote nothing, although the other keeper was up.

**Cause:** Each snapshot had one site: the first that the catalog said listed it.

**Fix:** `export` reads as a mount does, at any site that serves the snapshot. One that no site serves is left out and named, and the exit code is 1.

**Test:** `TestEveryCommandMeansTheSameSnapshotsInEveryTwin`.

**Cost:** None.
