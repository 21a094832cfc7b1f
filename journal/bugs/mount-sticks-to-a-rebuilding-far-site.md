# A mount gave EIO while a far site was rebuilt

**Found by:** A model that wrote none of the code.

**Showed as:** An open file could not be read, although the mount's own site listed its snapshot.

**Cause:** `Pins.Source` tried the next site only if the first was unreachable.

**Fix:** It also does so if the first does not list the snapshot.

**Test:** `TestAMountReadsOnWhenASiteNoLongerListsTheSnapshot`.

**Cost:** A read of a freed snapshot asks the other sites before it fails.
