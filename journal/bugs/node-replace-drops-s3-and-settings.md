# `node replace` dropped the node's settings

**Found by:** A model that wrote none of the code.

**Showed as:** The new node had no `[s3]` section, so its certificate lacked the site's S3 name. It had no `capacity` either.

**Cause:** Only `kit rebuild-site` read the file that it replaced.

**Fix:** Both commands read it in the same way.

**Test:** `TestReplacingANodeKeepsItsSettings`.

**Cost:** A `node.toml` that can't be read must be corrected or deleted first.
