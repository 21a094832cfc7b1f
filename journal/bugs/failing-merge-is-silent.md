# A merge that kept failing was neither logged nor shown

**Found by** a model that wrote none of the code, while it looked into [a clash that never ended](long-clash-never-ends-while-both-sites-write.md).

**Showed as** a site that lacked another's writes for minutes, with nothing in its log, while `status` and `bucket list` said that it was hardly behind.

**Cause.** Those figures count a site as having a write once it lists a seal with it. And the leader logged only the fourth failure in a row of a bucket's chores, but the rest after each merge counted as a success.

**Fix.** The leader counts a bucket's failed merges by themselves. From the third in a row it logs them once a minute, and `status` at any of the site's nodes warns with the last error.
Counting the rest as a failure was not built, since a bucket gets its restore points only then.

**Test.** `TestAMergeThatKeepsFailingIsLoggedAndWarnedOfUntilItSucceeds`.

**Cost.** At a site with buckets, `status` makes one more call to the leader.

**Left.** Only that site's `status` warns, a new leader counts from zero, and a merge that hangs is no failure. But in all these cases [the figures now show the site as behind](site-that-cannot-switch-looked-up-to-date.md).
