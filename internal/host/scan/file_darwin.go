package scan

import "golang.org/x/sys/unix"

const errNoAttribute = unix.ENOATTR

// stat needs no birth time here: APFS doesn't reuse inode numbers.
func stat(fd int, name string, flags int) (Info, error) { return portableStat(fd, name, flags) }

func open(dir int, name string, flags int) (int, error) { return unix.Openat(dir, name, flags, 0) }

func (f *File) anchored(name string) string { return f.path(name) }

func (f *File) bypassCache() error {
	_, err := unix.FcntlInt(uintptr(f.fd), unix.F_NOCACHE, 1)
	return err
}

func (f *File) useCache() { _, _ = unix.FcntlInt(uintptr(f.fd), unix.F_NOCACHE, 0) }
