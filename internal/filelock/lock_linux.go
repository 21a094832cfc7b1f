package filelock

import (
	"os"

	"golang.org/x/sys/unix"
)

const errLocked = unix.EAGAIN

// lock covers the bytes that QEMU locks.
func lock(f *os.File) error {
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}
