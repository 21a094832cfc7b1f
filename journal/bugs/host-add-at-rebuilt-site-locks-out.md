# `host add` at a rebuilt site that had yet to read the catalog locked the running host out

**Found by** a model that wrote none of the code, testing access.

**Showed as** backups that exited 12 with "two machines were enrolled" once the sites met.

**Cause.** The empty site took the name for new, so its credential contested the enrolment that it had only forgotten.

**Fix.** A site that knows that it has lost its catalog dates its claim, which then contests only later enrolments. That is the result that it would have had with the catalog. Refusing `host add` there would have stopped restores on disaster day.

**Test.** `TestASiteThatHasLostItsCatalogContestsOnlyLaterEnrolments`.

**Cost.** This one case compares two sites' clocks. A site that was rolled back and does not know it yet still contests an enrolment that it has forgotten, as a site that never heard of it must.
