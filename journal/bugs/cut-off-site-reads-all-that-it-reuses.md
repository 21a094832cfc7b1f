# A cut-off site read all reused data at each commit

**Found by** A model that wrote none of the code, testing the fix for rot at any size.

**Showed as** An unchanged backup of 2.3 GB made the nodes read 3.8 GB. At full size a night would take an estimated 36 hours, and a short gap in a link cost a commit the whole read.

**Cause** The check counted only on a site that had just answered, looked for one only once, and shared no reads.

**Fix** [Three changes to the check](../rot.md#a-cut-off-site-must-carry-on). A lone site must still read each page.

**Test** `TestACutOffSiteLeavesMuchDataUnreadOnlyIfTwoOthersKeepIt`, `TestALongCheckForRotEndsWhenTheLinkReturns` and `TestCommitsShareOnlyGoodReadsFromAfterTheyBegan`.

**Cost** Up to about 40 MB of each node's memory. After three faults, a large backup at a cut-off site may need a link before it restores.
