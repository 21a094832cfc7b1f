# S3 uploads that ended together at two sites each got the whole quota

**Found by** a model that wrote none of the code.

**Showed as** 4 MB confirmed at each of two sites that were in contact, under a quota of 5 MB.

**Cause.** A backup reads the other sites' books before it is confirmed. An object only told them afterwards.

**Fix.** An object that would take its site past what that may keep to itself makes the same claim as a backup. Of two that don't both fit, the one with the lower key goes on.

**Test.** `TestWritesThatEndTogetherAtSeveralSitesShareOneQuota` and `TestASilentSiteHoldsUpNoWriteForLong`.

**Cost.** Such a write waits for a round trip to the farthest site, or 3 s if one has just fallen silent. At four sites that is one write for each 48th of the quota, and those that end meanwhile. Hosts without a quota wait for nothing.
