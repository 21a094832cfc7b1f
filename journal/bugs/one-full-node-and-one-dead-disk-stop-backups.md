# A site of four with one full node refuses every backup once another node has had no working disk for a minute, while `status` says that the site is not full.

**Found by:** A model that wrote none of the code, testing the fix of `one-full-node-and-one-down-stop-backups`.

**Promise:** A site takes backups while a majority of its voters is up. While at most one node is out, no request fails, except backups at a full site.

**Showed as:** The site was healthy, with one small node full and gigabytes free on the three others. The only disk of one of those was unmounted. Backups succeeded for a minute, and then exited 1 with "the site has no room for more data". `storage.full` stayed false. If that node is stopped instead, backups go on, and with 81cd221 they go on in both cases.

**Cause:** `Place` in `internal/site/stripe/place.go` refuses if a node has only its reserve left and fewer than three nodes take a shard now or later. 1b273f4 counts a node that is `Gone` among those, but not one that is `Diskless`, which leaves `room.Soon` after the same minute and will likewise take its shard once it has a disk.

**Fix** `Place` counts a node without a working disk, like one that is down, among those that take their shard later.

**Test** `TestANodeThatStaysDownBesideAFullOneStopsNoWrite`.

**Cost** None.
