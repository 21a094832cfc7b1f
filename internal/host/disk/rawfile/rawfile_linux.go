package rawfile

import (
	"os"

	"golang.org/x/sys/unix"
)

const errLocked, tellsDeviceSize = unix.EAGAIN, true

// lock covers the bytes that QEMU locks.
func lock(f *os.File) error {
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

// Punch makes a stretch a hole. Not every file system or device can.
func (f File) Punch(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}
