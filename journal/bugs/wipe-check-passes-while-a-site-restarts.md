# The check before a wipe passed while a site restarted

**Found by** a model that wrote none of the code, in an incomplete fix. Release 0.6 has it too.

**Showed as** 0 under `ONLY THERE` for two or three seconds after the start of a site with an only copy in an earlier folder, and for good if that disk was not mounted.

**Cause.** A node that had not reported, and a disk that had not been looked at, had no such folders in the nodes' reports. Not knowing counted as none.

**Fix.** A disk's report says whether the node has searched it. Until every node and disk has been seen, the site answers that it can't tell.

**Test.** `TestNoCheckLetsAFolderFromBeforeARebuildBeWiped`.

**Cost.** After a restart with a dead disk or node, `ONLY THERE` is at least 1, and `site lost` warns, until that is removed.
