# Sites whose clocks differ by over a night each granted a whole quota

**Found by** reading the code.

**Showed as** 4 MB saved at each of two sites under a quota of 5 MB. One's clock was two days behind.

**Cause.** A backup counts for the night of its date, which the site that took it gave.

**Fix.** A quota judges each date by the clock of the site that gave it, as last heard. Sites already exchange their clocks.
Counting from a backup's arrival would charge tonight for the backlog of a cut, and counting the nights of both clocks would charge it for an earlier night's backups. Both would refuse honest hosts, so neither was built.

**Test.** `TestSitesWhoseClocksDifferGrantOneQuota`.

**Cost.** While some clock differs by two seconds or more, one more read for each recent backup of the host. If a site's clock is set back, its older backups count as tonight's at every site, and not only there.
A new leader takes a site's clock for right until it has heard from it. A freed snapshot counts by the clock of the site that told of it. `usage` still shows saved backups by the clock of the site that is asked.
