# A site reported that it held a bucket of which it had no object

**Found by** a model that wrote none of the code.

**Showed as** no finding in the `report` of a full site, while the other site said `one_site`.

**Cause.** The report knew how far each other site was behind, but not its own.

**Fix.** Its own site is judged by the same rules as the others.

**Test.** `TestTheReportLearnsHowFarItsOwnSiteIsBehind`.

**Cost.** The report reads the seals that the site has yet to fetch.
