# A rebuilt site loses its new backups if one node's disk is lost while the machines that the rebuild left out are running

**Found by:** A model that wrote none of the code, testing rebuilds in place.

**Kind:** loss

**Promise:** The record of a confirmed backup survives any number of crashes, even with one node's disk lost (docs/promises.md). Old machines that come back stand down, and are stopped for good when their `status` says so (docs/disaster.md).

**Showed as:** A site had grown from three nodes to seven, and was rebuilt empty on its first three machines. It confirmed a backup while its link was down. After a power cut the other four started first, and s0-1 had lost its disk.
It joined the old machines, and the other two waited for it. `status` said to stop the old machines for good. When the first got SIGTERM, it handed the lead to s0-1, and within a second s0-2 and s0-3 set their data folders aside and joined it too. No site had the backup.
If no disk is lost, the backup reaches s1. No power cut is needed for the first half: a node that is emptied while both sets run also joins the old one, and stays "catching up" in its own site.

**Cause:** [The fix](earlier-life-displaces-rebuilt-site.md) in `disowns` (`internal/site/consensus/rebuilt.go`) holds only for a node that has data, so an empty one joins the leader with the longest log, although that one has stood down.
It then has the old life's data and the rebuild's configuration, so the other rebuilt nodes don't disown it. Once it leads, the old site resumes, and `serveJoin` tells them that they have `Diverged`.

**How to avoid it:** Empty the machines that a rebuild left out before they start again, or stop them before an empty node starts.

**Fix:** An empty node of a rebuild keeps away from nodes with an earlier configuration and data (`shuns`), until most of the nodes that it expects answer, and none of them with another life's data. Their cold start leaves it out by the same rule. Whether they have stood down is no guide, since they may not have heard of the rebuild.

**Test:** `TestAnEmptyNodeOfARebuiltSiteDoesNotJoinTheOldMachines`.

**Cost:** After a rebuild in place that kept the data, an empty node joins a leader with the earlier configuration only once most of the nodes that it expects answer.
