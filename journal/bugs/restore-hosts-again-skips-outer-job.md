# A second `restore-hosts --verify --delete` neither mended nor verified a job that held a newer one

**Found by** a model that wrote none of the code, testing a fix.

**Showed as** "2 restored" and exit 0, with an emptied file still empty and a stray one there.

**Cause.** The fix for reruns only added missing files to such a job, and dropped both options.

**Fix.** A second pass restores, prunes and verifies all that lies outside the newer job's sources. What lies inside them is verified by the newer job only, so a dump that only the older one has there is added if it is missing, but not verified on a rerun.

**Test.** `TestJobsThatOverlapAreEachVerifiedAndNoneIsDeleted`.

**Cost.** Such a job is walked twice.
