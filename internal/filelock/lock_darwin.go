package filelock

import (
	"os"

	"golang.org/x/sys/unix"
)

const errLocked = unix.EAGAIN

func lock(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
