# A bad sector in a node's index was never mended

**Found by** The fixer of [the same mistake in the map of the shards](rotten-shard-map-keeps-node-checking.md).

**Showed as** In a test, each scan of part of the index failed with an I/O error, while the node reported that part as whole. Collection needs such scans.

**Cause** The index was built anew when Pebble reported rot, and Pebble does not report a read that fails.

**Fix** The state, the index and the map of the shards now watch their reads with the same guard.

**Test** `TestAnIndexOnABadSectorIsBuiltAnew` and `TestAMapOfTheShardsOnABadSectorIsBuiltAnew`.

**Cost** The node copies its index from the others.
