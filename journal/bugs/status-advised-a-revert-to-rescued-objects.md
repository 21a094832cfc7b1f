# `status` advised a revert to the objects that had arrived from a lost site

**Found by** a model that wrote none of the code.

**Showed as** a warning that named such a restore point as the only side of a clash, with `bucket revert` as the remedy. That state may have an index without its data, and the revert removes all later writes.

**Cause.** Nothing told that point from the side of a clash between writers. [The warning that names the sides](merges-wrote-objects-again.md) caused it.

**Fix.** The point has an annotation, and a warning of its own that says to open it and copy back. It no longer counts as a side.

**Test.** `TestObjectsThatHadCrossedOutliveTheirSite`.

**Cost.** A point that release 0.6 made has no annotation, and still gets the other warning.
