# The script on brimful disks failed its set-up by chance

**Found by** CI.

**Showed as** `storage/delete-on-brimful-disks-is-undone` ending with "not within 120 s: s0 is healthy". On a quick machine it did so in 0 of 16 runs, and with a pause before each request in 4 of the first 12 to end.

**Cause.** The script was wrong. When the deletes take long, one node falls behind, and its disk cuts a write of several pages to the catalog's copy short. After the return nobody can tell that from rot, so the site says that changes may be lost, and is not healthy. Confirmed deletes are in fact lost, so that answer is right. The script demanded health before it looked for them.

**Fix.** The script waits until the site answers. It demands health only if no object is back.

**Test.** With the pauses, 36 of 36 runs show the bug, and the site is not healthy in 6 of them.

**Cost.** None.
