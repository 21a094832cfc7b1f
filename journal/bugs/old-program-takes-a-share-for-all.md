# The program of release 0.5 took a site's share for all snapshots

**Found by** reading the code.

**Showed as** `snapshots` and `find` left out, with no warning, what placement rules keep at other sites.

**Cause.** That program does not ask what other sites have.

**Fix.** It does ask whether a site is rebuilding, and then tries another site or warns. A site that keeps only a share now gives that answer, in its own words, to a caller that does not say that it knows of placement rules.

**Test.** `TestNoCommandPassesOffABranchsShareAsTheWhole`.
