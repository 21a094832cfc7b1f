# A node that took no shards counted as full

**Found by** a model that wrote none of the code, testing storage.

**Showed as** a dump that failed at its commit. With 60 GB free on each node and one node draining, `gc` had freed the chunks for which the dump held receipts.

**Cause.** `Crowded` was true of any node that took no shards: one that drains, is starting, or has no working disk. One such node made the site nearly full.
Such a site collects after 20 s, spares nothing of interrupted backups, and did not wait for pins.

**Fix.** Only a lack of room makes a node crowded. Collection passes pins only when the site refuses new packs for lack of room, since backups go on beside one full node.

**Test.** `TestADrainingNodeDoesNotLetCollectionPastAPin`.

**Cost.** A site with one full node frees no packs that a running backup may rely on, until that ends or the site is full.
