# While its keepers were away, a host with a quota could back up at no other site

**Found by:** A model that wrote none of the code, testing placement.

**Showed as:** A backup that added 7 bytes to the mesh was charged 30 MB at a site that was no keeper, and was refused.

**Cause:** Only a rebuilding site allowed for what silent sites hold. Under a rule, every failover goes to a site that has nothing, and happens while the holders are silent.

**Fix:** Such a site also presumes that the host has not changed, up to the size of each job's largest snapshot that only silent sites have. The allowance was one for each backup. It is now one for all of a night's, so that a host can't repeat it.

**Test:** `TestASiteThatIsNoKeeperTakesOneFullBackupWhileTheKeepersAreSilent` in `test/e2e`.

**Cost:** While its keepers are silent, a host can pass its quota by one full backup a night at each other site. A snapshot's size is the host's own word.
