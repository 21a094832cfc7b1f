# A node that was removed before it had joined could still join

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** After `node add`, `node remove --kit` exited 0. The node was started later, and became a member that the kit did not list.

**Cause:** The site refused to remove a name that is no member's, and the command then changed only the kit.

**Fix:** If the kit lists the node, the command has the site bar the name, until the next `node add`. Without the kit it still fails, since the name may be a typing error.

**Test:** `TestANodeThatIsRemovedBeforeItJoinsStaysOut`.

**Cost:** None.
