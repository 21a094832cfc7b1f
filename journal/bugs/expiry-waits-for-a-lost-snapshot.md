# An expiry waited for as long as a later snapshot of its dataset was lost

**Found by:** Reading [the fix for expiries whose successors are unlinked](expiry-waits-for-ever.md).

**Showed as:** In the catalog's model, a snapshot stayed in the trash with "its successor is not listed here" until someone forgot a later one that no site had.

**Cause:** No link led to its descendants, so it waited for every member to list all later snapshots. Besides, one freed successor among several counted as a replacement, so the snapshot was neither released nor undeleted.

**Fix:** A lost snapshot is passed over if a listed one builds on it. Otherwise it may be the only descendant, so it becomes the successor, and the expired snapshot comes back like any whose successor is lost. Freed successors count only if there is no other.

**Test:** `TestNoExpiryWaitsForALostSnapshotToWhichNoLinkLeads`.

**Cost:** The snapshot that comes back has no known descendant, so a policy keeps it until someone forgets it. One that is whole nowhere itself still waits with its lost successor.
