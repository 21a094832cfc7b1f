# A move between disks that overwrites a file in place is missed

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file or folder that moves once is saved under its old name, its new name or both.

**Showed as:** After Python's `shutil.move` onto an older file that the walk had passed, the snapshot had the moved file under neither name.

**Cause:** The target kept its inode, so its folder did not change.

**Fix:** If a folder on another disk changed ahead of the walk, the first sweep looks at every file. It reads one again that has changed and has a time from before the backup.

**Test:** `TestAMoveBetweenDisksThatOverwritesAFileInPlaceIsSaved`.

**Cost:** About half as much processor time again for the unchanged files of a live host with several disks.
