# A site of four with one full node refuses every backup once another node has been down for a minute, while `status` says that it is not full.

**Kind** broken promise

**Status** open

**Found by** a model that wrote none of the code, testing a fix

**Promise** A site takes backups while a majority of its voters is up, and confirms them while a node is down if it could lose one more.

**Showed as** The site was healthy, with one small node full and gigabytes free on the three others. One of those was killed. Backups succeeded for a minute, and then exited 1 with "the site has no room for more data: s0-4 is full", which does not name the node that is down. `storage.full` stayed false. The same site without the full node goes on taking backups.

**Cause** `Place` in `internal/site/stripe/place.go` refuses if any node has only its reserve left and `room.Soon` is under three. A node leaves `Soon` when it is `Gone`, although it will take its shard when it returns or is replaced. The fix of `last-data-survives-one-node` caused it: 81cd221 takes these backups.

**Right result** The backup is confirmed with one spare, as in a site of three with a node down. Otherwise `status` says that the site takes no backups, and both it and the error name the node that is down.

**How to avoid it** Add room as soon as `status` warns that a node is full.

**Test** `test/known/storage/one-full-node-and-one-down-stop-backups.py`
