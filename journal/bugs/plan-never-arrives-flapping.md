# On a link that dropped out now and then, a snapshot with a long file list never arrived

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** 12 MB of manifest over 4 Mbit/s, up for 18 s at a time, was not listed after 193 s and 68 MB.

**Cause:** A page was lost whole when its call failed, and each try began with the first page.

**Fix:** That of [plan-never-arrives](plan-never-arrives.md). A plan begins at the first node that the site lacks. It is given by name: a count would not do, since a walk that meets absent nodes may order repeated subtrees differently.

**Test:** `TestAFileListIsKeptAsFarAsItHasCome` in `internal/mesh/replicate`.

**Cost:** None beyond that fix.
