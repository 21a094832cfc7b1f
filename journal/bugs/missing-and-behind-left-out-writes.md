# MISSING and BEHIND left out writes that a site did not show

**Found by** a model that wrote none of the code.

**Showed as** an empty MISSING while a confirmed object was still crossing, or was at a former keeper that was cut off. BEHIND was empty for a site that had not merged, and at a site that was itself behind. A bucket that was lost with its only keeper was listed as held there.

**Cause.** MISSING counted only the newest seal, and BEHIND took every listed seal for shown.

**Fix.** Each seal without a successor counts. A site that lists seals which were made apart is taken to show only what they share, until it lists their merge. A bucket counts as missing while a former keeper is unaware of the rule. `bucket list` has its own site's lag, and marks a lost bucket.

**Test.** The scripts `buckets/missing-is-empty-while-a-write-crosses`, `buckets/missing-is-empty-while-a-former-keeper-takes-writes` and `buckets/bucket-list-shows-a-lost-bucket-as-held`, and `TestAMergeThatKeepsFailingIsLoggedAndWarnedOfUntilItSucceeds`.

**Cost.** None. A site that lists one seal with all writes, and fails to switch to it, still looks up to date to the others.
