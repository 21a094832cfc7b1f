package scan

import "golang.org/x/sys/unix"

// btrfsStubInode is the kernel's BTRFS_EMPTY_SUBVOL_DIR_OBJECTID.
const btrfsStubInode = 2

// IsSubvolumeStub reports whether the folder f, which info describes, only stands for a btrfs subvolume. A file system snapshot
// leaves out the subvolumes that are nested in its own, and shows each as an empty folder with made-up times.
func (f *File) IsSubvolumeStub(info *Info) bool {
	if info.Inode != btrfsStubInode {
		return false
	}
	magic, err := f.fileSystemType()
	return err == nil && magic == unix.BTRFS_SUPER_MAGIC
}
