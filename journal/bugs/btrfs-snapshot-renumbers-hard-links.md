# Each new btrfs snapshot stores again every folder that has a hard link

**Found by:** A model that wrote none of the code.

**Kind:** cost

**Showed as:** An unchanged tree of 2,100 files with 100 hard links added 140 kB each night.

**Cause:** A link's number included the device number, which each file system snapshot has anew.

**Fix:** A disk is numbered by the path at which the backup first meets it. Leaving the disk out would have linked the files of two snapshots of one subvolume. The same night now adds 82 bytes.

**Test:** `TestHardLinksKeepTheirNumbersFromOneFileSystemSnapshotToTheNext`.

**Cost:** The first backup after the upgrade stores those folders once more. A disk that is mounted at two places inside the sources may be numbered by either.
