# A site that was rolled back past a `node recover` loses its new backups when a disk with the recovered history returns

**Found by:** A model that wrote none of the code, testing rollbacks. Only a line of its report was kept, so this is the case that was rebuilt from it.

**Kind:** loss

**Promise:** The record of a confirmed backup survives any number of crashes (docs/promises.md).

**Showed as:** A site was recovered on s0-3 alone. It then went on from the earlier disks of s0-1 and s0-2, and confirmed a backup. After a power cut all three started. s0-3 restarted the site, the other two set their data folders aside, and the site was healthy without the backup.

**Cause:** The best log is the one with the highest epoch, and a recovery leaps ahead. But epochs order two histories only if one founder knew of the other. `rivals` stopped a cold start only for disks of another lineage, and only once two of them answered.

**Fix:** A member is a rival too if it has served in an epoch that the best log never had (`internal/site/consensus/rivals.go`). One is enough while another member is silent or empty. The site waits, and `status` names both ways on.
If the copies have not yet run by themselves, the later history has all that they have, and the site still goes on with it: nothing tells them from old disks.

**Test:** `TestALaterHistoryDoesNotUndoWhatARolledBackSiteHasCommitted`.

**Cost:** Such disks need an operator, where they were set aside unasked.
