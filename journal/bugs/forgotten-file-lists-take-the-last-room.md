# `gc` at a site that takes no copies fills the room of its own hosts with the file lists of forgotten snapshots that it never had.

**Found by:** A model that wrote none of the code, testing the fix of `plans-take-the-last-room`.

**Promise:** A site keeps its last room for its own hosts, and lets in only the file lists that a collection needs (docs/monitoring.md, docs/runbook.md).

**Showed as:** s1 had 46 MB left. While it was cut off, three snapshots with 14 MB of file list each were made at s0 and forgotten. After the link healed, `gc` at s1 freed nothing and left 2 MB free, and its own host's backup was refused. A second `gc` kept the lists, for the sake of the trash. If the three are files of the same size, the room stays and the backup is saved.

**Cause:** `markCohort` in `internal/snapshots/collect/mark.go` hands every root with a missing manifest to `fetchManifests`. Only afterwards does it ask `needsManifest`, which says that an expired snapshot's is not needed. So forgetting the snapshots that a full site lacks does not keep their lists out.

**Fix:** Collection asks for no list of a snapshot in the trash, at any site. And a full site [stores no list at all](file-lists-wedge-a-full-site.md).

**Test:** `TestCollectionAsksForNoManifestOfTheTrash` in `internal/snapshots/collect`.

**Cost:** If such a snapshot is undeleted, garbage that it could have reused may have to cross a link again. That was already so while its holder was out of reach.
