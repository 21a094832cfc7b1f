# An empty site never formed once its first node had been replaced

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** All three nodes ran, and each waited for another to form the site.

**Cause:** A replaced node is not on its own list of nodes. It took the second node for the first, and the others took it for the first.

**Fix:** Empty nodes tell each other whom they expect. The first by name of all those forms the site, so they agree on it.

**Test:** `TestASiteFormsAgainAfterItsFirstNodeWasReplaced`.

**Cost:** None.
