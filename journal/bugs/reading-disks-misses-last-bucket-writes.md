# A site's disks, read with `--from`, lacked a bucket's last writes

**Found by:** A model that wrote none of the code.

**Showed as:** No snapshot on the disks had the objects of the last second, or of the last five minutes of a long cut. A site that was rebuilt did not name them, and advised deleting their folders.

**Cause:** The disks had the writes in the bucket's journal, but `ondisks` read only the catalog's rows.

**Fix:** It reads the journals too. The offline reader makes in memory the seal that the site would have made next, with the same ID each time. A rebuilt site names each bucket whose old journal no member has sealed, and is not healthy meanwhile.

**Test:** `TestASitesDisksGiveBackTheWritesThatItHadNotSealed`.

**Cost:** `snapshots --from` must index the disks if a bucket that it lists has a journal.
