# `node replace` dropped a node's rack

**Found by:** A model that wrote none of the code, testing the operator's tools.

**Showed as:** The replacement of a node that was added with `--rack` had no rack, so the site placed its shards as if it failed alone.

**Cause:** The kit knows only the founders' racks, and the site did not pass on the one that it knew.

**Fix:** The site's answer names the old member's rack, which the replacement keeps unless `--rack` names another.

**Test:** `TestTheKitFollowsANodeThatWasAdded`.

**Cost:** None.
