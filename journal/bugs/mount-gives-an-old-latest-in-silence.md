# A mount's `latest` was an old snapshot, with no warning

**Found by** a model that wrote none of the code.

**Showed as** Monday's file under `datasets/web/default/latest`, while `dump latest` gave Friday's from another site.

**Cause.** The mount made `latest` from one site's list, and so went round `latest.Find`.

**Fix.** Following the link calls `latest.Find`, and the snapshot is read from the site that has it. Asking at each lookup was rejected: listing a folder looks up all its entries, so with a site away `find` would wait three seconds in every host's folder.

**Test.** `TestAMountsLatestIsTheNewestAtAnySite`.

**Cost.** One question to each site, at most every five seconds for a folder. If the newest snapshot is known and out of reach, the link fails as `dump latest` does.
