package rawfile

import (
	"golang.org/x/sys/unix"
)

const tellsDeviceSize = true

// Punch makes a stretch a hole. Not every file system or device can.
func (f File) Punch(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

func (f File) dropCache() error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
