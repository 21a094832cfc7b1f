# It was called safe to stop a node, although backups would then fail

**Found by** a model that wrote none of the code, testing the operator's tools.

**Showed as** "s0-1 has no working disk" beside "It is safe to stop one node". With another of the three nodes stopped, every backup failed.

**Cause.** `status` asked only whether stored packs would keep a spare, and a disk that takes no writes can still be read.

**Fix.** It also asks whether a new pack could be stored with one node fewer. A site that is full loses nothing by a stop, so it can still be upgraded.

**Test.** `TestNoNodeMayStopWhileOnlyTwoTakeData`.

**Cost.** None.
