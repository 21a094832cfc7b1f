# A newly mounted disk makes a backup partial that leaves other disks out

**Found by:** A model that wrote none of the code.

**Kind:** wrong answer

**Promise:** `--one-file-system` leaves other disks out.

**Showed as:** The backup exited 3 and said that a disk was no longer mounted, although none was unmounted.

**Cause:** The second look took any change of disk for an unmount.

**Fix:** It applies the walk's rule to a new mount. Without that option, it says that another disk has been mounted.

**Test:** `TestADiskThatIsMountedBehindTheWalkIsNamedUnlessItIsLeftOut`.

**Cost:** A file that is moved into the folder and then hidden by the mount is left out, as the walk would leave it.
