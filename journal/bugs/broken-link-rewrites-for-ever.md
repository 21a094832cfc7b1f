# Two nodes that could not reach each other made the site rewrite its data without end

**Found by** a model that wrote none of the code, testing storage.

**Showed as** 1,200 MB written in half a minute at a site that held 40.

**Cause.** Each node repaired by its own view. The two narrowed packs without each other, and the rest widened them again.

**Fix.** Reports say whom a node does not reach. A member is gone only if most others miss it too, and only nodes whose view is the majority's take a share of repair.

**Test.** `TestNodesThatCannotReachEachOtherRewriteNothing`.

**Cost.** None.
