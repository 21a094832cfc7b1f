# A site of four with one full node refused every backup once another had been down for a minute

**Found by** a model that wrote none of the code, testing a fix.

**Showed as** exit 1 with "s0-4 is full", while three nodes had room and `status` said that the site was not full.

**Cause.** The fix of `last-data-survives-one-node` refuses a pack that room would keep at one spare. It stopped counting a node that had been down for a minute, although that node, or the one that replaces it, takes its shard later.

**Fix.** Such a node counts.

**Test.** `TestANodeThatStaysDownBesideAFullOneStopsNoWrite`.

**Cost.** None.
