# After a rebuild, a policy kept an undeleted snapshot on which a later one builds

**Found by:** A model that wrote none of the code, checking its record of clients' requests.

**Kind:** wrong answer

**Showed as:** `--keep-last 1` kept two snapshots, and said of the older that no later snapshot builds on it. That lasted for as long as the host backed up at another site.

**Cause:** A rebuilt site hears of an undeleted snapshot only after its child, and so does one that had freed it. The catalog links a child only to the parents that it knows, and policies followed only those links.

**Fix:** Policies follow `Entry.Lineage`, which adds the parents that a snapshot's record names. No stored state changes.

**Not changed:** A snapshot that was in the trash when the next backup began is kept after an `undelete`, until a backup builds on it. The manual says so, and it is needed: that next backup was never compared with it, and may be ransomware's.
The same holds for one that a retired site brings back after all its children were freed, since no site then knows what builds on it.

**Test:** `TestASnapshotThatArrivedAfterItsChildGivesWayToIt`

**Cost:** None.
