# A mount kept reading a snapshot from a site that had died

**Found by:** A model that wrote none of the code.

**Showed as:** `latest` led to a snapshot that only a far site had yet. It arrived at the mount's own site, the far site died, and each read of it gave EIO until a new mount.

**Cause:** `Pins.Source` chose the site once, and the file system keeps a folder's node, with its source, across lookups.

**Fix:** Each read goes to the site where the snapshot was last found. If that is unreachable, the next site that serves it takes its place, and gets a pin of its own.

**Test:** `TestAMountReadsOnWhenTheSiteOfASnapshotDies`.

**Cost:** A read that no site can serve waits for each of them.
