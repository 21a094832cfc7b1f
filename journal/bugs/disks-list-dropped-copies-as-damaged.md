# A site's disks listed the copies that it had dropped

**Found by:** A model that wrote none of the code.

**Showed as:** `check --from` called them damaged, and `export` and `find` stopped at them.

**Cause:** Every snapshot that the site had withdrawn counted as one that it had hidden for damage. A drop withdraws too.

**Fix:** One that is kept elsewhere stays unlisted.

**Test:** `TestASitesDisksDoNotListTheCopiesThatItHasDropped`.

**Cost:** None.
