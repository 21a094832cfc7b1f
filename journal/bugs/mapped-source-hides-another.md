# A mapped source hid part of another in silence

**Found by:** A model that wrote none of the code, testing the commands on a host.

**Showed as:** With `--map-path d1=/srv --map-path d2=/srv`, the source d2/p took the place of d1/p, with exit 0.

**Cause:** A source always won over the entry of that name in the folder around it.

**Fix:** What is hidden is named, with exit 3. An empty folder is not, since that is how a mount point looks. Neither is a live folder whose frozen copy is mapped onto it.

**Test:** `TestSourceThatHidesPartOfAnotherIsReported` in `internal/host/backup`.

**Cost:** None.
