# `--delete` empties a disk whose mount point is a subvolume

**Found by:** A model that wrote none of the code, testing recent changes to the host's commands.

**Kind:** lost data

**Promise:** `--delete` "stops at mount points that were not themselves backed up" (docs/restore.md).

**Showed as:** A disk's mount point is a btrfs subvolume. While the disk is away, a backup reads that through a bind mount, as a container does. Once the disk is back, `restore --delete` empties it and exits 0. With a plain folder as the mount point it leaves the disk alone.

**Cause:** `Subtree` in `internal/host/scan/subtree_linux.go` was empty for the top of any subvolume, and `vouchesFor` lets such a mark stand for any disk.

**Fix:** A subvolume has its path recorded like any folder, so its mark vouches only for the same path. Letting it vouch for every subvolume, as first planned, would still have emptied a btrfs disk. As with a container's plain volume, two file systems' folders of the same path are not told apart.

**Cost:** If a subvolume has since been replaced by one with another path, or by a whole disk, `--delete` leaves that alone and says so.

**Test:** A script on real btrfs lost the disk's file before the fix and kept it afterwards. It is not kept, since CI has no `mkfs.btrfs`. `TestTheMarkOfASubvolumeVouchesOnlyForItsOwnPath` holds the rule that the fix relies on, but passes without the fix: no test in CI reads a real subvolume.
