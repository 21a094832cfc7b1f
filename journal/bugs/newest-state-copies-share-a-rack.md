# The newest copies of a site's state could share a rack

**Found by** a model that wrote none of the code, reading the code.

**Showed as** settled changes that were on the disks of only two of three racks, in a test of six nodes. With three nodes in a rack it can be one. The loss of that rack and of every data folder would then take the last commits.

**Cause.** Each round asked three nodes that were neighbours by name.

**Fix.** The racks take turns in that order.

**Test.** `TestASettledChangeIsOnADiskInEachRack`.

**Cost.** None.
