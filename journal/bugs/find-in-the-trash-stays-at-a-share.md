# `find --trash` did not go to a keeper

**Found by:** A model that wrote none of the code.

**Showed as:** It exited 1 with "the site does not hold it", and under some rules no `--site` could search the whole trash.

**Cause:** A search went to another site only if the first was unreachable, and the trash's list names no sites.

**Fix:** Each further site is asked for the snapshots that those before did not hold.

**Test:** `TestEveryCommandMeansTheSameSnapshotsInEveryTwin`.

**Cost:** None.
