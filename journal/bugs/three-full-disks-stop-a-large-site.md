# Three full disks stopped every backup at a site of nine

**Found by** A model that wrote none of the code.

**Showed as** Other files filled the disks of one rack during a backup. Every later change was refused, also one with no shard there, and `status` did not say why.

**Cause** A round counted the nodes that could not empty their flash, and asked about no pack. Nothing moved the shards elsewhere.

**Fix** [Settling judges packs](../settling-by-pack.md), repair gives such shards to other nodes' disks, and `status` names both the node and a refusal.

**Test** `TestShardsThatCannotLeaveFlashGoToOtherNodesDisks`.

**Cost** Where no node is free, such a pack is coded anew, and widened again later.
