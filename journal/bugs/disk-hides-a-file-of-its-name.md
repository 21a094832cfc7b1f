# A disk hid a file that had its name

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** Exit 0 means that all the sources are saved.

**Showed as:** A job saved `web.qcow2` as `web.raw`, and also the folder around it. That folder's own `web.raw` was in no snapshot, with exit 0.

**Cause:** Whatever was stored over an entry of a live folder counted as its frozen copy.

**Fix:** Only a mapped folder can stand for a folder, and a mapped file for a file. Anything else that is hidden is named, and the backup exits 3.

**Test:** `TestOnlyAFrozenCopyHidesALiveEntryInSilence`.

**Cost:** A job that stores a disk under the path of its own live image, and saves that folder too, must exclude the image.
