# A freed snapshot that a retired site brought back was called a sibling of its own descendant

**Found by** a model that wrote none of the code, testing the core

**Showed as** The site that had freed it marked two siblings among three snapshots made in turn, and the other site none.

**Cause** Freeing a snapshot unlinks it from its children, and it is linked only to its parents when it comes back.

**Fix** `catalog.Apart` says which heads are siblings, for `snapshots`, `latest`, `report` and the console: two backups, made at two sites, of which neither names the other among its ancestors. The link itself is still missing: mending it as a record is applied would change what stored Raft entries do when they are replayed. A policy [goes by the parents too](policy-keeps-late-parent.md).

**Test** `TestOnlyBackupsThatWereMadeApartAreSiblings`

**Cost** None.
