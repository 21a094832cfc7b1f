# A full site gave up its newest copies of a job, and kept only the first

**Found by** a model that wrote none of the code.

**Showed as** one file left of 33, after the other site was lost. The fix for `full-site-stops-expiry` had caused it.

**Cause.** Any unexpired snapshot stood in unless it was flagged, and a job's first never is.

**Fix.** It must also have half as many files and bytes. It may still be much older.

**Test.** `TestAFullSiteGivesUpNoCopyForAFarSmallerEarlierOne`.

**Cost.** None.
