# `restore` in a container replaced a running guest's disk on btrfs

**Found by** a model that wrote none of the code.

**Showed as** exit 0, and a guest that wrote to a deleted file.

**Cause.** `/proc/locks` gives the file system's device, and `stat` the subvolume's.

**Fix.** If only the inode matches, the restore asks the file itself for its locks. To go by the inode alone would refuse the same file in each snapshot of the subvolume.

**Test.** `TestBackups/a_guest_outside_the_container`.

**Cost.** None.
