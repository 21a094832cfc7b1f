# Just after a distant site is cut off, short backups of one host at the sites that remain in contact each get the whole quota

**Found by:** A model that wrote none of the code, testing quotas.

**Promise:** A quota holds at every site. A site asks the others about backups that end at the same time, and only a cut lets a host use its quota once on each side (docs/monitoring.md).

**Showed as:** s3 was 450 ms from the others, as behind a loaded link, and had just been cut off. Under a quota of 500 kB, each of twelve hosts ran jobs of 400 kB at s0, s1 and s2, which were in contact.
Most hosts saved 800 or 1,200 kB. Without the cut each saved 400 kB. With s3 at most 250 ms away the quota held, by a margin of about half a second.

**Cause:** `ledger.settle` in `internal/admin/usage/claim.go` gives the claims nine seconds, and then counts only backups that are settled. Each `gossip.Poll` waits for the silent site for three seconds and four round trips,
and the other sites' pages are that old when it returns. From a round trip of 375 ms, the second poll ends after the deadline, and its pages are from before any backup could settle. So even those that stood back are saved.

**Fix** A backup does not wait again for a site that was silent once, and its time for the claims begins after that first wait.

**Test** `TestABackupAsksASilentSiteOnlyOnce`.

**Cost** None.
