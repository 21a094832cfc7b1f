# The last objects that a site had room for got no restore point

**Found by** reading [an earlier fix](arrived-objects-get-no-restore-point.md).

**Showed as** an object that had crossed long before its site was lost, and was in neither the bucket nor a restore point.

**Cause.** Bytes cross before their list of keys. A site that had become full in between took no copies, and so never fetched that list.

**Fix.** A full site reads the newest lists by name, outside its queue, and stores them in the room that it keeps for its own hosts. It stops once a sixteenth of that room is in use.

**Test.** `TestObjectsThatCameJustBeforeASiteWasFullOutliveTheirSite` and `TestListsOfKeysTakeLittleOfAFullSitesRoom`.

**Cost.** Those hosts lose up to that sixteenth, which is 0.3% of a large site.
