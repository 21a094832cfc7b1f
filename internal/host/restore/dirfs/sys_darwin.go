package dirfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func (d *Dir) mknod(name string, mode uint32, dev int) error {
	if mode&unix.S_IFMT == unix.S_IFIFO {
		return unix.Mkfifo(d.Path(name), mode)
	}
	return unix.Mknod(d.Path(name), mode, dev)
}

func (d *Dir) chmod(name string, mode uint32) error {
	return unix.Fchmodat(d.fd, name, mode, unix.AT_SYMLINK_NOFOLLOW)
}

// anchored returns a path of name for calls that take no directory.
func (d *Dir) anchored(name string) string { return d.Path(name) }

// futimens sets both times to the nanosecond, which futimes can't.
func futimens(fd int, times *[2]unix.Timespec) error {
	path := make([]byte, unix.PathMax)
	//nolint:gosec // F_GETPATH takes a buffer
	if _, _, errno := unix.Syscall(unix.SYS_FCNTL, uintptr(fd), unix.F_GETPATH, uintptr(unsafe.Pointer(&path[0]))); errno != 0 {
		return errno
	}
	return unix.UtimesNanoAt(unix.AT_FDCWD, unix.ByteSliceToString(path), times[:], unix.AT_SYMLINK_NOFOLLOW)
}

// isMountRoot has nothing to add here, where every mount has a device of its own.
func (d *Dir) isMountRoot() bool { return false }
