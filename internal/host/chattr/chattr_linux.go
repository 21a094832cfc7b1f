package chattr

import "golang.org/x/sys/unix"

// Get returns the flags of an open file or folder. A file system that has none gives zero.
func Get(fd int) uint32 {
	flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	if err != nil {
		return 0
	}
	return settable(flags)
}

// Change sets some flags of an open file or folder, and clears others.
func Change(fd int, set, unset uint32) error {
	flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	if err != nil {
		return err
	}
	return unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags&^unset|settable(set)))
}
