# A btrfs subvolume that is renamed into another's place is missed

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file or folder that moves once is saved under its old name, its new name or both.

**Showed as:** After `mv current previous; mv staging current`, the snapshot had nothing of `staging`.

**Cause:** The sweep took another device number for an unmount.

**Fix:** Another subvolume in the same mount counts as a folder that has taken the name. Its files count as other files, since a subvolume's snapshot has the same inodes.

**Test:** `TestASubvolumeThatTakesAnothersPlaceIsSaved`.

**Cost:** None.
