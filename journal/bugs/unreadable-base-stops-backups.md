# With three of nine nodes down, a host that has backed up before cannot back up, although the site has its majority and takes new hosts

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing the core

**Promise** A site takes backups while a majority of its voters is up. The manual excepts only restores when more nodes are down than parity covers.

**Showed as** Three nodes of nine are killed. A new host backs up at once. A host with an earlier snapshot fails after 34 s with exit 10, "site s0 is unreachable: too many of the nodes that hold pack ... are down", also with `--force --no-cache`. With two nodes down, all hosts back up.

**Cause** `begin` in `internal/front/backup.go` names the last snapshot as the base even if its manifest is in a pack that cannot be read. Reading it fails as `Unavailable`, which the host takes for a site out of reach. A host does without its base only after refused commits (`doubt` in `internal/host/backup/backup.go`).

**Right result** A base that cannot be read is not offered or compared with, and the host sends everything.

**How to avoid it** Bring a node back, or back up at another site.

**Test** `test/known/storage/unreadable-base-stops-backups.py`
