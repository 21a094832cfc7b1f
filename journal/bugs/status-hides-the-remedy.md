# An empty node hid what its site was waiting for

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** With one data folder of three left, two answers of `status` in three said to wait, although only `node recover` would start the site.

**Cause:** Only the node with the data knew the remedy, and the others named that node but not its reason.

**Fix:** A waiting node tells the others why it waits, and those that wait for it pass that on.

**Test:** `TestAnEmptyNodePassesOnWhatTheSiteWaitsFor`.

**Cost:** None.
