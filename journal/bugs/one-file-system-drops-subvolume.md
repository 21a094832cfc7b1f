# `--one-file-system` leaves out a btrfs subvolume that is not mounted

**Found by:** A model that wrote none of the code, testing the host's commands.

**Kind:** loss

**Promise:** `-x` does not "cross into file systems that are mounted below a source" (`backup --help`), and "nothing is left out unless you say so" (docs/backup.md).

**Showed as:** `home/ann` is a subvolume of the file system at `home`, and `findmnt` lists nothing there. `backup -x home` saves it as an empty folder, says nothing, and exits 0. `find -xdev` stops there too, but neither the help nor the manual speaks of subvolumes.

**Cause:** `stopsAt` in `internal/host/backup/exclude.go` stops at any folder with another device number, and each subvolume has its own.

**Fix:** A folder with another device number is entered if it lies in the same mount as its parent.

**Test:** `TestOneFileSystemEntersASubvolume`, which needs no btrfs.

**Cost:** Stored btrfs snapshots below a source are read too, unless they are mounted or excluded.
