# A rollback of the data folders lost what a collection had rewritten

**Found by:** A model that wrote none of the code, testing storage.

**Kind:** lost data

**Showed as:** A site with `--disk` got its data folders back from before a `gc`. It hid all 42 snapshots, although the disks had the chunks of 41, in the packs that the collection had written.

**Cause:** The only search for such packs ran once, when the audit hid a snapshot. It saw only shards that had been dropped, which orphans are after 30 s at the earliest, and it did not run at all if a pack had been given up.

**Fix:** The search no longer depends on the audit. While the table has remains of a lost pack, the leader stores again the chunks of each pack that the [strays](repair-before-a-recovery-loses-older-backups.md) make up, and then releases those. Strays too few to read wait for nodes that are away, but not for a dead node or disk if theirs is short of room. The site does not tell others that it has given up a snapshot while it has strays to look at.

**Test:** `TestChunksThatWereRewrittenSurviveARollbackOfTheTable`, also on a site with no room for two copies.

**Cost:** A site that has lost a pack copies strays that are garbage too, and its next collection frees them.
