# A node served a state with a hole in it

**Found by** A model that wrote none of the code, comparing it with its libraries.

**Showed as** After one bit had flipped in `consensus/MANIFEST-*`, the node left confirmed snapshots out of its listings, and restores through it failed, until the next comparison of checksums.

**Cause** Pebble takes a rotten record of its manifest for a torn end, and replays its newest writes on what is left. Nothing checked the result.

**Fix** The node [proves its state](../whole-state.md) as it starts. If it can't, it sets its folder aside and catches up as an empty node.

**Test** `TestADamagedFolderIsRefusedOrIsAnOldOne` flips a bit in each file, cuts it, removes it, and puts an older one in its place.

**Cost** Each start reads the whole state.
