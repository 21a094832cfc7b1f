# A missed confirmation made two snapshots that were called siblings

**Found by** a model that wrote none of the code, testing the mesh

**Showed as** A host missed a confirmation and moved to a site that was still fetching the snapshot. One backup left two siblings.

**Cause** The second commit does not descend from the first, and any two heads counted as siblings.

**Fix** `catalog.Apart` says which heads are siblings, for `snapshots`, `latest`, `report` and the console: two backups, made at two sites, of which neither names the other among its ancestors. Two snapshots with one key are one backup. Both snapshots stay heads until a backup builds on both, and a policy keeps them that long.

**Test** `TestOnlyBackupsThatWereMadeApartAreSiblings`

**Cost** None.
