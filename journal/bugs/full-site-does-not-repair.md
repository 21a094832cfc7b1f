# A full site never repaired a rotten shard

**Found by** a model that wrote none of the code, testing storage.

**Showed as** packs that stayed at one spare.

**Cause.** Only a pack without any spare could use the reserve.

**Fix.** So can one whose only fault is a lost shard, since that shard's space comes free.

**Test.** `TestAFullSiteRebuildsALostShardInItsReserve`.

**Cost.** A full site that loses a whole disk can use up its reserve until the disk is replaced.
