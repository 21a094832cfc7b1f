# Two `node drain` commands at the same moment leave a site with two nodes, and new backups with one spare

**Found by** a model that wrote none of the code, testing the operator's tools

**Promise** Three nodes must stay when a node is drained.

**Showed as** In a site of four, two drains that are started together both exit 0. Two nodes stay, neither drain can end, and the site is down to one spare until a drain is undone. One after the other, the second is refused.

**Cause** `drain` (`internal/admin/membership/membership.go`) counts the nodes that stay before it proposes the change, and `membership.apply` (`internal/site/consensus/membership.go`) does not count again.

**Fix** The log's entry for a drain carries the least number of nodes, and is refused when it is applied.

**Test** `TestTwoNodesThatLeaveAtOnceAreCountedInTurn`.

**Cost** None.
