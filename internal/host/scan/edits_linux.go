package scan

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// longestEdit is how long a write may be under way, or a page stay dirty.
	longestEdit = 24 * time.Hour
	// longestWriteOut is how long a disk may take to write a page.
	longestWriteOut = 5 * time.Minute
)

// TrackEdits tries to make every later edit of f move its times, and reports whether it has.
// A write moves them when it begins, and one through a mapping only if the page was clean.
func (f *File) TrackEdits(info *Info) Tracking {
	// This doesn't wait, since an error would then be told to the backup instead of the file's own program.
	// So it passes over a page that was edited while the disk was writing it.
	_ = unix.SyncFileRange(f.fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	age := time.Since(info.ChangeTime.Time())
	if age > longestEdit {
		return Tracked
	}
	if f.isBeingWritten(info) {
		return BeingWritten
	}
	var pages unix.Cachestat_t // Linux tells since 6.5, and only those who may write the file.
	if err := unix.Cachestat(uint(f.fd), &unix.CachestatRange{}, &pages, 0); pages.Dirty > 0 || err != nil && age < longestWriteOut {
		return Untracked
	}
	return Tracked
}

func (f *File) isBeingWritten(info *Info) bool {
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
	if err := f.bypassCache(); err != nil {
		return false, err
	}
	defer f.useCache()
	_, err := unix.Preadv2(f.fd, [][]byte{make([]byte, 1)}, size, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	return false, err
}
