# `restore-hosts` brought back a fenced host's deleted folder after a failover

**Found by:** A model that wrote none of the code.

**Showed as:** It restored both jobs and exited 0.

**Cause:** A backup finds a source deleted only if the site tells it the earlier job's sources. A site that lacks a fenced snapshot can't.

**Fix:** The site names the job all the same, and the host takes its sources from its cache, checked against the job's hash.

**Test:** `TestAFencedHostsDeletedSourceStaysDeletedAfterAFailover`.

**Cost:** A host that has also lost its cache still gets the folder back.
