# File lists crossed a link at full speed whatever its limit

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** 15 MB crossed at once under a cap of 1 Mbit/s.

**Cause:** Only the scheduler's segments spent a link's allowance. Plans passed it, whether replication or collection asked for them.

**Fix:** That of [plan-never-arrives](plan-never-arrives.md). Collection's manifests are errands in the same scheduler. They go first in history's share of a link, or before all else at a full site.

**Test:** `TestAFileListKeepsToTheCapEvenIfCollectionAsksForIt` in `internal/mesh/replicate`.

**Cost:** Under a cap or behind a night's backups, collection waits longer for a manifest.
