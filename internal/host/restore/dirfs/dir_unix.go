//go:build linux || darwin

package dirfs

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Dir is an open directory. It is safe for concurrent use.
type Dir struct {
	fd   int
	path *location
}

// Open opens the directory at path. Only here are symlinks followed.
func Open(path string) (*Dir, error) {
	fd, err := openat(unix.AT_FDCWD, path, unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return &Dir{fd, &location{name: path}}, nil
}

func openat(dir int, name string, flags int, mode uint32) (fd int, err error) {
	err = call("", func() error {
		fd, err = unix.Openat(dir, name, flags|unix.O_CLOEXEC, mode)
		return err
	})
	return fd, err
}

// call repeats a system call that a signal interrupted, as happens on network
// file systems, and puts op, unless empty, in front of its error.
func call(op string, f func() error) error {
	err := f()
	for errors.Is(err, unix.EINTR) {
		err = f()
	}
	if op == "" {
		return err
	}
	return os.NewSyscallError(op, err)
}

// Close releases d.
func (d *Dir) Close() { _ = unix.Close(d.fd) }

// Dup returns d once more, to be closed separately.
func (d *Dir) Dup() (*Dir, error) {
	fd, err := unix.FcntlInt(uintptr(d.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("dup", err)
	}
	return &Dir{fd, d.path}, nil
}

// Sync writes out the names in d.
func (d *Dir) Sync() error { return fsync(d.fd) }

func fsync(fd int) error {
	if err := call("sync", func() error { return unix.Fsync(fd) }); !cannotSync(err) {
		return err
	}
	return nil
}

// cannotSync reports whether err says that the file system has no such call.
func cannotSync(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOTTY) || errors.Is(err, errors.ErrUnsupported)
}

// OpenDir opens the directory called name.
func (d *Dir) OpenDir(name string) (*Dir, error) {
	fd, err := openat(d.fd, name, unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	return &Dir{fd, &location{d.path, name}}, nil
}

// OpenFile opens name with the flags of [os.OpenFile]. Only its owner can use a new file.
func (d *Dir) OpenFile(name string, flags int) (*os.File, error) {
	if flags&os.O_EXCL == 0 {
		flags |= unix.O_NONBLOCK // in case a FIFO has taken the file's place
	}
	fd, err := openat(d.fd, name, flags|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}

// Mkdir makes a directory that only its owner can use.
func (d *Dir) Mkdir(name string) error {
	return call("mkdir", func() error { return unix.Mkdirat(d.fd, name, NewDirMode) })
}

// MakeSpecial makes the symlink, device, FIFO or socket that e describes.
func (d *Dir) MakeSpecial(name string, e *manifest.Entry) error {
	if e.Type == manifest.Symlink {
		return call("symlink", func() error { return unix.Symlinkat(e.Target, d.fd, name) })
	}
	return call("mknod", func() error { return d.mknod(name, e.Type.UnixMode()|0o600, int(unix.Mkdev(e.Major, e.Minor))) })
}

// Readlink returns the target of a symlink.
func (d *Dir) Readlink(name string) (string, error) {
	buf, n := make([]byte, unix.PathMax), 0
	err := call("readlink", func() (err error) {
		n, err = unix.Readlinkat(d.fd, name, buf)
		return err
	})
	return string(buf[:max(n, 0)]), err
}

// Link makes name another name of the file old in the directory from.
func (d *Dir) Link(from *Dir, old, name string) error {
	return call("link", func() error { return unix.Linkat(from.fd, old, d.fd, name, 0) })
}

// Rename moves old over name, which must not be a directory.
func (d *Dir) Rename(old, name string) error {
	return call("rename", func() error { return unix.Renameat(d.fd, old, d.fd, name) })
}

// Remove removes a name that is no directory.
func (d *Dir) Remove(name string) error {
	return call("remove", func() error { return unix.Unlinkat(d.fd, name, 0) })
}

// RemoveDir removes an empty directory.
func (d *Dir) RemoveDir(name string) error {
	return call("rmdir", func() error { return unix.Unlinkat(d.fd, name, unix.AT_REMOVEDIR) })
}

// Lstat describes name.
func (d *Dir) Lstat(name string) (Info, error) { return d.Named(name).Stat() }

// IsMount reports whether something is mounted at d, which was opened from parent.
func (d *Dir) IsMount(parent *Dir) bool {
	above, _ := parent.Self().Stat()
	own, _ := d.Self().Stat()
	return above.ID.Device != own.ID.Device || d.isMountRoot()
}

// NextData returns the first offset from offset on that is not in a hole.
func NextData(f *os.File, offset int64) int64 {
	next, err := unix.Seek(int(f.Fd()), offset, unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.ENXIO):
		return math.MaxInt64
	case err != nil:
		return offset
	}
	return next
}

// MaxOpen is how many files this process may have open.
func MaxOpen() int {
	limit := unix.Rlimit{Cur: 256}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32))
}

// IsFull reports whether err says that the disk or a quota is full.
func IsFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }
