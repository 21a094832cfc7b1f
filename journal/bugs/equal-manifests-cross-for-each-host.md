# A file list that many hosts share crossed the link once for each of them

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** 100 clones with 10 MB of manifest took 1,050 MB of the link.

**Cause:** A plan held every node that differed from the base, whatever the receiver had or was fetching.

**Fix:** That of [plan-never-arrives](plan-never-arrives.md): nodes are looked up and claimed as chunks are. The same case takes 13 MB.

**Test:** `TestAFileListThatHostsShareCrossesOnce` in `internal/mesh/replicate`.

**Cost:** The nodes' names, or up to 32 KiB of nodes, still cross for each host.
