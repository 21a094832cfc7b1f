# Rot in a node's map of its shards left it checking its disk for ever

**Found by** A model that wrote none of the code.

**Showed as** After three bytes of `shardmap/` had rotted, the node never counted its shards, and the site stayed at one spare.

**Cause** The map was rebuilt only if it failed to open. Damage that showed later was noted for the next start, which never came.

**Fix** The node hands its work over and starts again within its process, as soon as the map shows rot or a bad sector. To swap the map under a running store would have been a second way to load it.

**Test** `TestANodeRebuildsAMapOfItsShardsThatTurnsOutRotten`.

**Cost** The node serves no shards until it has read through its disks, as after any loss of the map.
