# A drain ended while unreadable packs needed the node's disk

**Found by:** A model that wrote none of the code, testing storage.

**Kind:** wrong answer

**Showed as:** Two nodes of six were dead, and a third's disk was not mounted. `node drain --wait` called the third empty after 2 s, and `node remove` took it out, although only its disk could make the packs readable.

**Cause:** A node counted as empty if it had no good shard. The shards of a disk that is away are marked bad.

**Fix:** `Repair.Needing`, which the drain, the removal and `status` share, also counts packs with a bad shard on the node, or with a shard of a departed node that it might claim.

**Test:** `TestANodeIsNotDrainedWhilePacksNeedItsDiskThatIsAway`.

**Cost:** The drain of a node whose disk has died lasts until its shards are rebuilt. While over 4,096 packs with a spare lack a shard, those are not looked at, and do not keep the node.
