# After a retired site brings back a snapshot that the others had freed, they call it a sibling of its own descendant, and the sites disagree

**Kind** wrong answer

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** What a site shows depends on which records it has, and not on their order of arrival. Siblings are snapshots that were made apart.

**Showed as** Three snapshots are made in turn at s0. The cut-off site s1 holds the first. s0 forgets it, retires s1 and frees it. s1 returns, and s0 fetches the snapshot again.
s0 now marks the first and the third as siblings, and s1 marks none. No site was rebuilt, and all three are listed at both.

**Cause** Freeing a snapshot unlinks it from its children (`bypass` in `internal/snapshots/catalog/lineage.go`). When a hold or undelete brings it back, `beginLife` in `listing.go` links it only to its parents, so it becomes a head.

**Right result** A snapshot that comes back is linked to the descendants that name it, and all sites show the same marks.

**How to avoid it** By the code, the dataset's next backup at a site that shows the mark ends it.

**Test** `test/known/record/revived-snapshot-splits-siblings.py`
