# A full data folder cost a backup its third copy

**Found by** A model that wrote none of the code.

**Showed as** At a site of three, a node with a full data folder and roomy disks got no shard of a new pack. The backup was confirmed with two copies, until repair added the third from the reserve.

**Cause** The rule that stops a site's index from growing was applied to each shard.

**Fix** It still decides whether the site takes a pack, and how wide. A shard that no other node can take now goes to such a node's disks.

**Test** `TestANodeWithAFullDataFolderGetsAShardThatNoOtherCanTake`.

**Cost** None. Repair gave the node that shard anyway.
