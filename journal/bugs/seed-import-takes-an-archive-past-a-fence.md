# `seed import` took an archive of a fenced host into a site outside

**Found by:** A model that wrote none of the code.

**Showed as:** The site stored all of its chunks. No recent fix caused it.

**Cause:** The guard went by the site for which the disks were made, and an archive names none.

**Fix:** The command asks the site for the fence of each host in the archive. If the archive's lists are not whole, a site outside any fence refuses it.

**Test:** `TestASiteOutsideAFenceRefusesOnlyTheArchivesThatHaveTheHost`.

**Cost:** A round trip for each host.
