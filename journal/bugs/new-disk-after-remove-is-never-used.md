# A new disk in the place of one that was emptied was never used

**Found by** A model that wrote none of the code, testing storage.

**Showed as** After `disk remove` and the runbook's replacement, the disk stayed `empty`.

**Cause** The path stayed marked as draining, and an empty folder at such a path was passed over.

**Fix** The removal was of the old disk, so it ends when an empty folder is taken for a new one, if the node is still given that path.

**Test** `TestANewDiskInPlaceOfOneThatWasRemovedIsUsed`.

**Cost** None.
