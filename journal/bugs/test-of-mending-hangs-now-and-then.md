# The test of sites that mend each other gave up in about one run in 25

**Found by** two models that ran it beside their own changes.

**Showed as** a site that never hid the snapshot, or sites that never listed it again.

**Cause.** The test harms each site by offsets in its volumes, and assumed that this hits different chunks at each. A site's layout depends on timing, and it can hold a chunk twice.
Both failures that were looked at had such a layout. That this was the whole cause is a guess.

**Fix.** The test reads from `check` which files each site has lost. If one has lost none, or all have lost the same, it sets up a new mesh. What it then demands is unchanged.

**Cost.** None.
