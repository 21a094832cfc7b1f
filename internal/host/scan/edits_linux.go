package scan

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// longestEdit is how long a write may be under way, or a page stay dirty.
const longestEdit = 24 * time.Hour

// TrackEdits tries to make every later edit of f move its times, and reports whether one is under way
// that will not. A write moves them when it begins, and one through a mapping only if the page was clean.
func (f *File) TrackEdits(info *Info) (beingWritten bool) {
	// This doesn't wait, since an error would then be told to the backup instead of the file's own program.
	_ = unix.SyncFileRange(f.fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	if time.Since(info.ChangeTime.Time()) > longestEdit {
		return false
	}
	if magic, _ := f.fileSystemType(); magic == unix.EXT4_SUPER_MAGIC {
		if locked, err := f.isLocked(info.Size); err == nil {
			return locked
		}
	}
	_, _ = unix.Seek(f.fd, 0, unix.SEEK_DATA) // This waits for the lock that a write holds.
	return false
}

// isLocked reports whether a write holds a file of ext4, without waiting for it. A
// direct read tries that lock, and beyond the file's end it does nothing else.
func (f *File) isLocked(size int64) (bool, error) {
	flags, err := unix.FcntlInt(uintptr(f.fd), unix.F_GETFL, 0)
	if err != nil {
		return false, err
	}
	if err := f.bypassCache(); err != nil {
		return false, err
	}
	defer func() { _, _ = unix.FcntlInt(uintptr(f.fd), unix.F_SETFL, flags) }()
	_, err = unix.Preadv2(f.fd, [][]byte{make([]byte, 1)}, size, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	return false, err
}
