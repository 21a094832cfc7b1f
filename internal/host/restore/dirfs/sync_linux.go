package dirfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// Flush writes out all that the file system of d holds in memory, and fails if any of it was lost.
func (d *Dir) Flush() error { return call("sync", func() error { return unix.Syncfs(d.fd) }) }

// FlushesAll reports whether Flush is known to be as good as a sync of each file. FUSE, for one, does not pass it on.
func (d *Dir) FlushesAll() bool {
	var st unix.Statfs_t
	if unix.Fstatfs(d.fd, &st) != nil {
		return false
	}
	switch uint32(st.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return true
	}
	return false
}

// SyncFile makes sure that f reaches the disk before any later change does.
func SyncFile(f *os.File) error { return fsync(int(f.Fd())) }
