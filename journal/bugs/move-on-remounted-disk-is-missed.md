# A file that is moved onto a disk that was mounted again is missed

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Promise:** A file or folder that moves once is saved under its old name, its new name or both.

**Showed as:** The snapshot lacked the file with exit 0, and `restore --delete` removed the only copy.

**Cause:** The sweep knew a disk by the number of its mount, and passed over any other without a word.

**Fix:** It knows a disk by its lasting identity. A folder that it can't look at, for any reason, is named if the walk may have missed something.

**Test:** `TestADiskIsKnownHoweverItIsMountedAndNamedIfItIsGone` and `TestAFolderThatCannotBeOpenedAgainIsNamed`.

**Cost:** A backup of a live host exits 3 if one of its disks is unmounted before it ends.
