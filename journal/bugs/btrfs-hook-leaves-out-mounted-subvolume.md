# The packaged btrfs job saved a subvolume that was mounted below its folder as empty

**Found by:** A model that wrote none of the code.

**How it showed:** With the manual's job on a flat layout of subvolumes, `/srv/db` was an empty folder, and the run was `saved`.

**Cause:** A snapshot of a file system has only the bare mount points. The backup knew a missing subvolume by its inode, which only a nested one has.

**Fix:** A backup with mapped sources reads the table of mounts once. A folder of the copy whose live place is a mount point counts as unreadable, so it is named and carried forward. A first idea took only empty folders, which misses old files under a mount point. So a folder with entries passes only if it shares a name with the disk and the folder around it has another inode than the live one, as after `rsync`.

**Test:** `TestADiskThatIsMountedBelowAFrozenFolderIsNamedAndCarried`.

**Cost:** Backups of a mapped snapshot that knowingly left such disks out now exit 3, until they exclude them. Only Linux is covered.
