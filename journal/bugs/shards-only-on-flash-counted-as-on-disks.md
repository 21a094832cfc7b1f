# A backup was confirmed, and old shards were deleted, while the new shards were only on flash

**Found by** A model that wrote none of the code.

**Showed as** The disks of three nodes went missing or read-only within a second or two of a write. A backup exited 0, or `gc` deleted the pack that it had just copied. After the loss of every data folder the backup was gone, although no disk was.

**Cause** With no working disk the mover planned nothing, and `Destage` took "nothing moved" for "nothing to move".

**Fix** `Destage` fails while flash holds a shard that no disk takes, and the node then names those shards. [Settling judges their packs](../settling-by-pack.md). A pack is dropped only once its replacements could come back from the disks.

**Test** `TestAPackInUseIsSettledOnlyIfTheDisksCouldBringItBack` and `TestNoPackIsDroppedForOneThatIsOnlyOnFlash`. The first replaces a test whose shards belonged to no pack, and whose disks never stayed away.

**Cost** Each batch of drops asks every node to empty its flash.
