# A revoked administrator could restart a site whose survivors had the revocation only in their logs

**Found by:** A model that tried, on real processes, the leads that earlier fixes had left.

**Showed as:** One node of three was down. An administrator was revoked, and the other two were killed at once. With the follower and the third node up, that administrator's `node recover` was refused only after it had restarted the site, in two runs of three.

**Cause:** A node judges callers by the state that it has applied, and applies the end of its log only once the site runs.

**Fix:** A waiting node tells the others if the unapplied part of its log has a revocation. A recovery then needs the kit, as it does [without most voters](revoked-admin-recovers-the-site.md), and `status` says so.

**Not covered:** A revocation that was made at another site and was just arriving. It holds at a site only once that has heard of it.

**Test:** `TestARecoveryNeedsTheKitWhileARevocationIsUnapplied`.

**Cost:** After a crash that closely follows any revocation, every administrator needs the kit for `node recover`.
