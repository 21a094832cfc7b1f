# Sites whose clocks differ by over a night each grant a whole quota

**Found by** reading the code.

**Showed as** 4 MB saved at each of two sites under a quota of 5 MB. One's clock was two days behind.

**Cause.** A backup counts for the night of its date, which the site that took it gave.

**Not fixed.** Counting from a backup's arrival would charge tonight for the backlog of a cut. Counting the nights of both clocks would charge it for an earlier night's backups. Both would refuse honest hosts, which is worse, so neither was built.

**Test.** `test/known/record/quota-once-for-each-clock.py`, which is expected to fail.
