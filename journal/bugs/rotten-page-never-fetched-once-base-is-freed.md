# A snapshot was lost for one rotten page that another site had

**Found by** A model that wrote none of the code, with rot on two nodes and the third lost.

**Showed as** The site hid a new snapshot for good, if its base had been freed before the other site had all of the new one.

**Cause** A site asked for a damaged snapshot's chunks only at sites that had once listed that snapshot. The other site's collection also took the snapshot for gone, and could free the last copy.

**Fix** The site asks every site in reach. A collection reads the manifest of such a snapshot at the sites that keep its remains, and keeps what that names. It frees nothing while one of those can't say what it has.

**Test** `TestASiteThatNeverListedADamagedSnapshotKeepsAndSuppliesItsChunks`.

**Cost** Each collection reads the manifests of lost snapshots over the WAN, until they are mended or forgotten.
