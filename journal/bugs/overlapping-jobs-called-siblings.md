# Two backups that overlapped at one site were called siblings

**Found by** a model that wrote none of the code, testing the mesh

**Showed as** In a mesh of one site, a folder was saved while a dump ran. Both were said to be "made while sites were apart".

**Cause** A backup's parents are fixed when it begins, and any two heads counted as siblings.

**Fix** `catalog.Apart` says which heads are siblings, for `snapshots`, `latest`, `report` and the console: two backups, made at two sites, of which neither names the other among its ancestors. Both snapshots stay heads until a backup builds on both, and a policy keeps them that long.

**Test** `TestOnlyBackupsThatWereMadeApartAreSiblings` and `test/e2e/testdata/host/no-siblings.sh`. Two tests of `report` made their siblings at one site. They now make one of each pair at another, and expect the same.

**Cost** A fork that one site makes by itself after a rollback is kept as before, but has no mark.
