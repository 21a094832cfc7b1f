# Once its added disks are removed, a healthy site confirms no backup

**Found by:** A model that wrote none of the code.

**Kind:** broken promise

**Promise:** Adding and removing disks needs no restart.

**Showed as:** After `disk remove` of each node's only added disk, `backup` waited 40 seconds and failed, while `status` called the site healthy.

**Cause:** A removed disk stays known while it is on the command line, and still counted as given. So the site wanted a copy of its catalog on disks to which it no longer wrote.

**Fix:** `WasGivenDisk` leaves out the disks that the operator has removed.

**Test:** `TestASiteGoesOnInItsDataFoldersOnceItsAddedDisksAreRemoved`.

**Cost:** None. Like a site that never had disks, such a site depends on its data folders.
