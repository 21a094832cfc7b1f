# Two tests destroyed a site before its nodes had written their note

**Found by** a model that read the end-to-end tests for steps that rest on work in the background.

**Showed as** an emptied site that formed afresh, or took itself for the only site. With the note delayed by four seconds, `TestADiskFromASitesEarlierLifeIsSetAside` failed in three runs of four, and `TestTheFirstSiteIsRebuiltAfterASecondWasAdded` in three.

**Cause** A node writes `last-run.json` in the background, just after the site has its first data or its first peer. Both tests rest on that note, and neither waited for it.

**Fix** They wait for it, as their neighbours do. A real site whose disks are all lost in that same moment still has no note.

**Test** Those two.

**Cost** None.
