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

// StartSync has the disk begin on a stretch of f, which it would otherwise leave until SyncFile. That reports any failure.
func StartSync(f *os.File, offset, size int64) {
	if size > 0 { // Zero would mean the rest of the file.
		_ = unix.SyncFileRange(int(f.Fd()), offset, size, unix.SYNC_FILE_RANGE_WRITE)
	}
}
