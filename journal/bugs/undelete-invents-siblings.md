# A snapshot that was undeleted after the next backup was called its sibling

**Found by** a model that wrote none of the code, testing the core

**Showed as** In a mesh of one site, `snapshots` marked two siblings and `latest` warned that sites had been apart.

**Cause** A backup builds only on visible snapshots, and any two heads counted as siblings.

**Fix** `catalog.Apart` says which heads are siblings, for `snapshots`, `latest`, `report` and the console: two backups, made at two sites, of which neither names the other among its ancestors. Both snapshots stay heads until a backup builds on both, and a policy keeps them that long. A next backup at another site [took a further fix](undeleted-is-sibling-of-other-site.md).

**Test** `TestOnlyBackupsThatWereMadeApartAreSiblings` and `test/e2e/testdata/host/no-siblings.sh`

**Cost** None.
