# A drain ended before the node had read a disk that had returned

**Found by:** A model that wrote none of the code, testing storage.

**Kind:** wrong answer

**Showed as:** A drain said that it was done while packs still needed the node.

**Cause:** The shards of a returning disk stay marked bad until the node has read them, and only good shards kept a node from being empty.

**Fix:** The same as for [a drain beside dead nodes](drain-beside-dead-nodes.md). It goes by the pack table, so there is no moment between two reports of the node at which the shards count for nothing.

**Test:** `TestANodeIsNotDrainedWhilePacksNeedItsDiskThatIsAway`.

**Cost:** None beyond that fix's.
