# `status` named the wrong seal to save

**Found by:** A model that wrote none of the code.

**Showed as:** It said to export a bucket's last seal and delete the folders from before a rebuild. That seal lacked the stranded objects.

**Cause:** The rebuilt site's later seals sort after the one that is made from the old journal.

**Fix:** That seal has the tag `unsealed`, which `status` names.

**Test:** `TestASitesDisksGiveBackTheWritesThatItHadNotSealed`.

**Cost:** None.
