# After a rollback, a site listed a snapshot whose data it lacked

**Found by** a model that wrote none of the code, checking the record of clients' requests.

**Showed as** a first listing with a snapshot that never restored, after a site of six went back to copies of which only one was from after the backup.

**Cause.** The site starts from the longest log, and listed from it while the nodes were still comparing their disks with it.

**Fix.** [The same check](unmounted-disks-still-listed.md) makes a listing wait until enough nodes have checked their disks and found its hosts' packs, and until any loss has been audited.

**Test.** `TestASiteVouchesOnlyForWhatItsNodesHaveFound`.

**Cost.** After a whole site restarts, listings wait for the nodes' inventories. They fail if the client's patience ends first.
