# Tonight's snapshot waited behind the file lists of a backlog

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** A fresh snapshot of 2 MB took 44 to 73 s behind 24 manifests of 4 MB.

**Cause:** Every check fetched its plan at once, outside the scheduler's window and order.

**Fix:** That of [plan-never-arrives](plan-never-arrives.md). A plan's first page tells the size of its nodes and of their files' chunks, and the snapshot takes its place in the order by that.

**Test:** `TestTonightDoesNotWaitForTheFileListsOfABacklog` in `internal/mesh/schedule`.

**Cost:** The first page of each dataset's newest snapshot, at most 70 KB, still goes before other snapshots, since the order depends on it.
