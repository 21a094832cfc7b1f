# A full site stayed full after `node add`

**Found by** a model that wrote none of the code, testing storage.

**Showed as** backups refused although the new node was empty.

**Cause.** Repair wanted a wider code, which needs room on every node, and so never got to moving shards.

**Fix.** If it can't widen and no node is away, it moves shards, which makes the room for widening.

**Test.** `TestANewNodeRelievesAFullSite`.

**Cost.** Those shards are written twice.
