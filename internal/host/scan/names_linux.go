package scan

import (
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"
)

// endReadings is how often the end of a btrfs folder is read again while the folder keeps changing.
const endReadings = 32

// nameReader returns what reads the names of the folder f, as readNames does. f was opened after since.
//
// btrfs lists only the entries that a folder had at the last open or seek, and a name that a file is renamed
// over gets a new entry at the end. So a name can be missed although it is there at every moment. If the folder
// has changed, its end is read again. Each reading misses a name only if it is replaced between the seek and the read.
func (f *File) nameReader(since time.Time) func([]string) ([]string, error) {
	if magic, _ := f.fileSystemType(); magic != unix.BTRFS_SUPER_MAGIC {
		return f.readNames
	}
	var lastBatch int64
	readings := 0
	return func(names []string) ([]string, error) {
		at, err := unix.Seek(f.fd, 0, io.SeekCurrent)
		if err != nil {
			return names, err
		}
		if names, err = f.readNames(names); !errors.Is(err, io.EOF) {
			lastBatch = at
			return names, err
		}
		if info, err := f.Stat(); err != nil || info.Settled(since) || readings == endReadings {
			return names, io.EOF
		}
		readings, since = readings+1, time.Now()
		_, err = unix.Seek(f.fd, lastBatch, io.SeekStart)
		return names, err
	}
}
