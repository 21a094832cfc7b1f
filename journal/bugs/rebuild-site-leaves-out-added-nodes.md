# `kit rebuild-site` without addresses writes folders only for the founders of a site that has grown, and says nothing of the other nodes

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** The command writes new folders for a destroyed site, for its old addresses (its help). The kit records the nodes that are added (docs/runbook.md).

**Showed as:** A site grows from three nodes to six, and is destroyed. `KIT/nodes/` has been deleted, as the manual asks. The command writes s0-1 to s0-3 and says to start them all. The site forms with those, on half of its disks at a factor of 3, and is healthy.

**Cause:** `rebuiltNodes` in `internal/kit/nodes.go` returns the founders unless one of them has left. It counts on each added node to keep its old folder, which was destroyed with its machine.

**Fix** Without addresses, the command writes folders for all the nodes that the kit knows.

**Test** `TestARebuiltSiteKeepsItsAddedNodesAndItsRacks`.

**Cost** A node that was added and never started must be taken out with `node remove --kit`, or the empty site waits for it.
