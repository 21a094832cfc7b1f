# A rebuilt site calls a snapshot a sibling of its own descendant, and its policy keeps it, once an undeleted snapshot between the two has been freed.

**Found by:** A model that wrote none of the code, testing a record of clients' requests under faults.

**Promise:** What a site shows depends on which records it has, and not on their order of arrival (docs/dev/architecture.md). Siblings are backups made at sites that were apart (docs/promises.md).
A policy keeps a snapshot for want of a successor only if no later one builds on it (docs/retention.md).

**Showed as:** Of three backups in one line, the last made at s1, the second was forgotten and undeleted. After a checkpoint s0 was rebuilt, and then the second was forgotten and freed. s0 then marked the other two as siblings, and
`--keep-last 1` kept the first because "no later snapshot builds on it". s1 showed no siblings, and would have expired it. s0 is the site that runs the policies. At the end of a record of 30 minutes, the four sites differed on `head` for seven snapshots.

**Cause:** A rebuilt site hears of an undeleted snapshot only after its child, and never links the two. The fixes of [rebuilt-site-invents-siblings](rebuilt-site-invents-siblings.md) and [policy-keeps-late-parent](policy-keeps-late-parent.md)
go by the child's `Parents` instead, which works only while the parent exists. When that is freed, `bypass` in `internal/snapshots/catalog/lineage.go` finds no child in `Down`, so nothing leads from the child to the grandparent any more.

**Fix** When a snapshot with no linked child is freed, the catalog looks among the later ones for those that name it, and links them past it. It does not for snapshots of versions 1 and 2, so that stored Raft entries apply as before, nor for imports, of which thousands have no child. For those, and for a snapshot that has a linked child as well, the effect stays: one snapshot too many is kept until the next backup at that site.

**Test** `TestAParentThatArrivedLateStillLeadsToTheGrandparentOnceItIsFreed`.

**Cost** Freeing such a snapshot reads the later ones of its dataset.
