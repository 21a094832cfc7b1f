# A dead node of seven to eleven was never rebuilt, and could not be removed

**Found by** A model that wrote none of the code.

**Showed as** Nothing moved however long the operator waited, and `node remove` refused the node.

**Cause** Every node has a shard of each full pack there, so rebuilding means coding all data anew. Repair waited for the node without end, and removal waited for repair.

**Fix** A node that is gone counts as rebuilt once each pack has two spares without it, as at a smaller site. Repair codes the packs anew after its removal, or after a day. A draining node whose shards are all bad no longer waits for other nodes either.

**Test** `TestADeadNodeOfSevenMayGoAndItsPacksThenGetAllTheirShards` and `TestPacksWaitADayForTheNodeThatHasTheirThirdSpare`.

**Cost** A node that returns after more than a day has cost some needless coding. The day starts again when the nodes that watch it restart.
