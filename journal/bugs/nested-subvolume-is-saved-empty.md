# A btrfs snapshot's nested subvolume is saved as an empty folder, and makes each backup busy

**Found by:** A model that wrote none of the code.

**Kind:** loss

**Showed as:** The backup of a read-only btrfs snapshot exited 0 without the files of a nested subvolume, and was marked `busy`.

**Cause:** btrfs shows such a subvolume as an empty folder with inode 2, and gives it the time of each look.

**Fix:** The backup treats that folder as unreadable: it names it, carries its last saved version, and exits 3.

**Test:** `TestASubvolumeThatAFileSystemSnapshotLeavesOutIsNamedAndCarried`.

**Cost:** Such a job exits 3 until the folder is excluded or mapped. So does a system that runs from a rolled-back snapshot with such folders.
