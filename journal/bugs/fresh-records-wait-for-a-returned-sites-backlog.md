# Fresh records between healthy sites waited for a returned site's backlog

**Found by** a model that wrote none of the code, by reading, after copies between healthy sites had taken eight times as long [in a return](../four-sites-apart.md).

**Cause.** A record must follow all that its author held. The returned site sent its backlog to each site as fast as that took it, so the quickest site's fresh records waited until the slowest had read as much.

**Fix.** The links that send a long backlog [keep abreast](../reading-a-backlog.md).

**Test.** `TestAFreshRecordDoesNotWaitForAReturnedSitesBacklog`. `TestASlowSiteHoldsBackTheOthersBacklogOnlySoFar` shows the bound.

**Cost.** A quick site reads that backlog at the pace of the slowest, but at 1,000 records a second or more.
