# Other sites' file lists used up the room that a site keeps for its own hosts

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** The site went down to 0 MB free, and refused its own host's backup.

**Cause:** Plans were stored as a host's uploads are.

**Fix:** That of [plan-never-arrives](plan-never-arrives.md): manifest nodes are admitted as copies. Those that collection asked for could use the reserve, until [that proved a trap](file-lists-wedge-a-full-site.md).

**Test:** `TestAFullSiteReadsAFileListAndStoresNone` in `internal/mesh/replicate`.

**Cost:** A full site does not list a snapshot of which it lacks only the manifest.
