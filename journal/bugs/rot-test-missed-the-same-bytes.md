# `TestDisksShowABackupThatTheSiteHadFoundDamaged` failed by chance

**Found by** CI, on a busy machine.

**Showed as** a site that never hid the snapshot.

**Cause.** The test zeroed one range of each node's volume. By the logs, one node had its shards in another order, so the site probably mended every page. I did not reproduce that.

**Fix.** The test now finds the same bytes in each volume. Its demands are unchanged.

**Test.** The test itself.

**Cost.** None.
