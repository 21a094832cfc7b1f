# Two sites that had both moved never met again

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** Both were healthy and dialled only each other's old addresses, although `node.toml` named the new ones.

**Cause:** The addresses that a site had last announced replaced the configured ones for good.

**Fix:** Once each announced address has been tried, the link tries the configured ones too. The first contact brings a new announcement.

**Test:** `TestTwoSitesThatHaveBothMovedFindEachOther`.

**Cost:** None.
