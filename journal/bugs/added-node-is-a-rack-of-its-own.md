# A node that was added as the runbook says became a rack of its own

**Found by** a model that wrote none of the code, reading the code.

**Showed as** `node add` without `--rack` succeeding at a site with racks. By the arithmetic, new packs then grow too wide to outlast the rack that the node is really in. That loss was not run.

**Cause.** A node without a rack has its machine for one.

**Fix.** `node add` refuses to go without `--rack` if all the other nodes have one.

**Test.** `TestANewNodeOfASiteWithRacksMustNameItsRack`.

**Cost.** Scripts that add nodes to such a site must pass `--rack`.
