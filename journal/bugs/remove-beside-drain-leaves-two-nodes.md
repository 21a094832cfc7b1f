# `node remove` while another node is drained leaves a site with two nodes for its data, and every backup with one spare

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Promise:** Three nodes must stay (docs/runbook.md), and the site repairs lost shards by itself.

**Showed as:** In a site of four, s0-1 has been drained and s0-4 dies. `node remove s0-4 --force` exits 0. Two nodes hold all the data from then on. Old and new packs stay at one spare, and `status` names no remedy.

**Cause:** For `opRemove`, `membership.apply` in `internal/site/consensus/membership.go` counts all members. For `opDrain` it counts those that are staying.

**Fix** A removal counts the nodes that stay, as a drain does.

**Test** `TestANodeThatIsDrainingDoesNotCountAsStaying`.

**Cost** None.
