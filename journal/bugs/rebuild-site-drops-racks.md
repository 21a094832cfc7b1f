# `kit rebuild-site` silently drops the racks of a site that has grown, and the loss of one rack then loses backups

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** With three racks or more, the site keeps working when a whole rack is lost (docs/hardware.md).

**Showed as:** A site is founded with six nodes in three racks, and grows to nine with `node add --rack`. `KIT/nodes/` is deleted, as the manual asks. `kit rebuild-site` with nine addresses writes folders with no rack, erases `racks` from `recovery/mesh.toml`, and says nothing. The site is healthy on its old data. When the three nodes of one rack fail, new backups do not restore.

**Cause:** The kit does not record the rack of an added node (`Kit.NoteNodes`), and `withNodes` in `internal/kit/nodes.go` drops all racks if one is unknown or the number of nodes has changed. A node that joins reports the rack in its `node.toml`, which replaces the one that the site knew. Step 2 in docs/disaster.md covers only settings that were changed on the machines.

**Fix** `node add` and `node replace` record every node's rack in the kit. A rebuilt node gets the rack that its name had, however many nodes there are, and the command names those for which it knows none, as in a kit of an earlier release.

**Test** `TestARebuiltSiteKeepsItsAddedNodesAndItsRacks`.

**Cost** None.
