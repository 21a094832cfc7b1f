# Sites whose clocks differ by over a night each granted a whole quota

**Found by** reading the code.

**Showed as** 4 MB saved at each of two sites under a quota of 5 MB. One's clock was two days behind.

**Cause.** A backup counts for the night of its date, which the site that took it gave.

**Fix.** A quota judges each date by the clock of the site that gave it, as last heard. Sites already exchange their clocks.
Counting from a backup's arrival would charge tonight for the backlog of a cut, and counting the nights of both clocks would charge it for an earlier night's backups. Both would refuse honest hosts, so neither was built.

That fix alone made a clock that is set back mislead every site: its earlier nights counted as tonight, and tonight did not. So a backup that a site has known for over a night no longer counts, and one that is dated over a night ahead of its own site's clock goes by the judging site's.
A site that was cut off, down or rebuilt may have known an old backup for less. So a commit also has its site's running time, and sites exchange theirs with their clocks. A backup after which its own site has run for a night no longer counts either.
`usage` dates backups by the same function.

**Test.** `TestSitesWhoseClocksDifferGrantOneQuota`, `TestQuotaAndUsageCountTheSameNightWhateverTheClockSays` and `TestAnotherSitesClockThatIsSetBackChangesNoNightsCost`.

**Cost.** Two more reads for each recent backup of the host, and up to seven bytes in each commit's record.
A new leader takes a site's clock for right until it has heard from it. A freed snapshot counts by the clock of the site that told of it.

**What is left** is a clock that is set back while its site is down or rebuilt. A stop of a week with a clock set back by a week leaves the same state as a restart, so a lone site could err towards the host only by granting a new quota at each restart.
Another site that kept running does know, but no record says when it got each backup. Neither was built. The refusal is explicit, and ends within a night.
