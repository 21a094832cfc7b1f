# A job's dump that the site had lost was blamed on the hook, and was not tried again

**Found by:** A model that wrote none of the code.

**How it showed:** The job waited for its next turn, although the nodes were back within seconds.

**Cause:** Any plain error of a job with a stream counted as its command's.

**Fix:** The errors that say to run the backup again are of one kind, whose cause is `refused`. Other plain errors still get their cause from the kind of job.

**Test:** `TestASiteThatHasLostADumpIsToBlame`.
