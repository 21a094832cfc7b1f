# A rebuilt site took an undeleted snapshot for a sibling of its own descendant

**Found by** a model that wrote none of the code, testing a record of requests

**Showed as** Of three backups in one line, the rebuilt site alone marked two as siblings, and flagged them in `report`.

**Cause** After a checkpoint only the undelete brings the snapshot in. Its child is replayed before that, and is not linked to an unknown parent.

**Fix** `catalog.Apart` says which heads are siblings, for `snapshots`, `latest`, `report` and the console: two backups, made at two sites, of which neither names the other among its ancestors. The link itself is still missing: mending it as a record is applied would change what stored Raft entries do when they are replayed. A policy [goes by the parents too](policy-keeps-late-parent.md).

**Test** `TestOnlyBackupsThatWereMadeApartAreSiblings`

**Cost** None.
