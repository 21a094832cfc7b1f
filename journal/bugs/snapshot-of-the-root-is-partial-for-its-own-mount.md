# Every backup of a snapshot of / was partial

**Found by** a model that wrote none of the code. [A fix](btrfs-hook-leaves-out-mounted-subvolume.md) caused it, and no release had it.

**Showed as** exit 3 and "a disk is mounted here, which the mapped copy lacks", for the mount point of the very copy that was saved.

**Cause.** A snapshot of the root is always mounted below the live root, and counted like any other disk.

**Fix.** The mounts of a backup's own mapped copies do not count.

**Test.** `TestACopyThatIsMountedBelowItsOwnLiveFolderLacksNothing`.
