# `--wait-for` gave up seconds after its own site went away

**Found by** A model that wrote none of the code, testing the mesh.

**Showed as** Exit 4 after 6 s, with five minutes allowed.

**Cause** The wait ended at its first failed call.

**Fix** While the site is unreachable the wait asks the other sites, and goes on until its timeout.

**Test** `TestAWaitForOtherSitesOutlastsItsOwn`.

**Cost** None.
