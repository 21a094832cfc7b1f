# A newest snapshot waited for an older one on a slow link, although it had arrived over a fast one

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** After a host had failed over, its newest snapshot was listed after 68 s and not 2.

**Cause:** The newest waited for a lead that was a quarter done, whichever links the two used.

**Fix:** It starts at once if a site in reach has it and not the lead.

**Test:** `TestANewestThatHasItsOwnLinkDoesNotWaitForAnOlderOne` in `internal/mesh/schedule`.

**Cost:** It is then fetched against an older base than the lead.
