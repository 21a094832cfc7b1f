# A restart of a whole site waited for the node that lagged most

**Found by** The runs at [full counts](../full-counts.md).

**Showed as** After a site had been killed, it waited 90 s for one node to apply its log.

**Cause** The node with the best log founds the next epoch, and must first apply that log. Names broke ties. A node also applied much of its log before it compared logs at all, and finished a whole batch of entries before it ended a run.

**Fix** Of equal logs, the one that is furthest applied is best, once format 5 is on. A founder that lags gives the tail of its log to a node that does not, if that node's log is the beginning of its own, and both end in the same epoch. At first they had to end in the same term, so the site waited for a laggard that alone had the last leader's entries. A run ends between two entries, and the next one applies for at most two seconds before it compares logs.

**Test** `TestAColdStartDoesNotWaitForTheLaggardWithTheBestLog` and `TestALaggardThatOutlivesTheOthersDoesNotHoldUpTheirRestart`.

**Cost** Passing a tail on adds a fifth of a second. The site still waits for a laggard that alone has entries from after the site's last restart, or if the quickest node has entries that a later leader replaced.
