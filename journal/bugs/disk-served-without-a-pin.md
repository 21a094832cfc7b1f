# A disk was served without a pin, and freed under its guest

**Found by** One of the first 120 seeds of the simulation's world `images`.

**Showed as** `image serve` said that it was ready, and a read later failed with EIO.

**Cause** The only site with the snapshot went down just before the server pinned it. The server warned, and tried again after ten seconds. By then the site was back, and had freed the snapshot after a `forget`.

**Fix** The server is ready only once some site has pinned the snapshot, and otherwise fails.

**Test** `TestADiskIsReadyOnlyOnceSomeSiteHasPinnedIt`. The mutations `unpinned-disk`, `impatient-disk` and `any-checkpoint` show that the world's checks can fail.

**Cost** A site that fails in that moment makes the command fail, as it would have a moment earlier.
