# A backlog on one link delayed the copies on all others

**Found by:** Timing the night of a site's return, in which the median copy between healthy sites took 2.5 times as long.

**Cause:** A snapshot that had arrived waited for others to share its last packs while any link of the site was busy.

**Fix:** It waits only while the link that brought it is. [The journal](../cheaper-records.md#the-night-of-a-return) has the figures.

**Test:** `TestABacklogOnOneLinkDoesNotDelayCopiesOnAnother`.
