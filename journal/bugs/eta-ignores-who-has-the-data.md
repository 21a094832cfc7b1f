# The estimate of a catch-up counted links to sites that did not have the data

**Found by:** A model that wrote none of the code, testing the mesh.

**Showed as:** `status` expected 2 s where a cap allowed no less than 214 s.

**Cause:** All that the site lacked was divided by the sum of all links in reach.

**Fix:** The bytes are grouped by the links that can carry them, and the estimate is that of the set of links that is worst off.

**Test:** `TestTheEstimateCountsOnlyLinksWhoseSitesHaveTheData` in `internal/mesh/schedule`.

**Cost:** `status` goes through the waiting segments. The estimate is too long if a third site is about to get the data and pass it on.
