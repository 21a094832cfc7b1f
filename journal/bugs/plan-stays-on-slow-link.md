# A file list stayed on a very slow link although a fast site had come to hold the snapshot

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** It arrived 80 s after the fast site listed it.

**Cause:** One holder was chosen for the whole plan, and only segments were recalled.

**Fix:** That of [plan-never-arrives](plan-never-arrives.md): each page and each segment is given to a link, and recalled, on its own. A check no longer waits for a faster holder to appear.

**Test:** `TestAFileListMovesToAFastLink` in `internal/mesh/schedule`.

**Cost:** None beyond that fix.
