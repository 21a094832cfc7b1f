//go:build linux || darwin

package scan

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/chattr"
)

// File is an open file or folder. It holds a bare descriptor, because an
// os.File costs as many system calls again as a small file does.
type File struct {
	fd     int
	parent *File
	name   string
}

// Top returns the folder in which names are whole paths. It is not to be closed.
func Top() *File { return &File{fd: unix.AT_FDCWD} }

func (f *File) path(name string) string {
	names := []string{name}
	for ; f.parent != nil; f = f.parent {
		names = append(names, f.name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// Path returns the path that f was opened by.
func (f *File) Path() string { return filepath.Clean(f.path(".")) }

// reopen opens the folder f anew, to be listed from its start.
func (f *File) reopen() (*os.File, error) {
	fd, err := retry(func() (int, error) { return open(f.fd, ".", unix.O_RDONLY|unix.O_CLOEXEC|unix.O_DIRECTORY) })
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), f.name), nil
}

// retry repeats a call that a signal interrupted, as happens on NFS and FUSE.
func retry[T any](call func() (T, error)) (T, error) {
	for {
		if v, err := call(); !errors.Is(err, unix.EINTR) {
			return v, err
		}
	}
}

// Look describes the entry name of the folder f, or with follow what it links to.
func (f *File) Look(name string, follow bool) (Info, error) {
	flags := unix.AT_SYMLINK_NOFOLLOW
	if follow {
		flags = 0
	}
	return retry(func() (Info, error) { return stat(f.fd, name, flags) })
}

// Stat describes f itself.
func (f *File) Stat() (Info, error) {
	return retry(func() (Info, error) { return stat(f.fd, "", 0) })
}

// portableStat describes name in the folder fd, or fd itself if name is empty.
//
//nolint:unconvert // the fields' types differ between systems
func portableStat(fd int, name string, flags int) (Info, error) {
	var st unix.Stat_t
	var err error
	if name == "" {
		err = unix.Fstat(fd, &st)
	} else {
		err = unix.Fstatat(fd, name, &st, flags)
	}
	instant := func(t unix.Timespec) manifest.Time { return manifest.Time{Sec: int64(t.Sec), Nsec: uint32(t.Nsec)} }
	return Info{
		Type: manifest.TypeOfUnix(uint32(st.Mode)), Mode: uint32(st.Mode) & 0o7777, UID: st.Uid, GID: st.Gid,
		Size: st.Size, Allocated: st.Blocks * 512, ModTime: instant(st.Mtim), ChangeTime: instant(st.Ctim),
		Device: uint64(st.Dev), Inode: st.Ino, Links: uint32(st.Nlink),
		Major: unix.Major(uint64(st.Rdev)), Minor: unix.Minor(uint64(st.Rdev)),
	}, err
}

// Open opens the entry name of the folder f, which Look described as info, and
// brings info up to date. It doesn't block if a FIFO has taken the name since.
func (f *File) Open(name string, follow bool, info *Info) (*File, error) {
	flags := unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOCTTY | unix.O_NONBLOCK
	if !follow {
		flags |= unix.O_NOFOLLOW
	}
	if info.Type == manifest.Dir {
		flags |= unix.O_DIRECTORY
	}
	fd, err := retry(func() (int, error) { return open(f.fd, name, flags) })
	if errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENOTDIR) {
		return nil, ErrReplaced
	} else if err != nil {
		return nil, err
	}
	return (&File{fd: fd, parent: f, name: name}).confirm(info)
}

// Close releases f.
func (f *File) Close() { _ = unix.Close(f.fd) }

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	total := 0
	for total < len(p) {
		n, err := f.readOnce(p[total:], offset+int64(total))
		if err != nil {
			return total, err
		}
		if n == 0 {
			return total, io.EOF
		}
		total += n
	}
	return total, nil
}

// readOnce may read less than all of p. At the end of the file it reads nothing.
func (f *File) readOnce(p []byte, offset int64) (int, error) {
	return retry(func() (int, error) { return unix.Pread(f.fd, p, offset) })
}

// NextData returns the first stretch at or after offset that is not a hole, in
// a file of the given size. It starts at size if only a hole remains.
func (f *File) NextData(offset, size int64) (start, end int64) {
	start, err := unix.Seek(f.fd, offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		// That is also the answer past the end of a file that has shrunk.
		if now, err := unix.Seek(f.fd, 0, io.SeekEnd); err == nil && now >= size {
			return size, size
		}
	}
	if err != nil || start < offset {
		return offset, size
	}
	if end, err = unix.Seek(f.fd, start, unix.SEEK_HOLE); err != nil || end <= start {
		end = size
	}
	return min(start, size), min(end, size)
}

// readNames appends the folder's next names, and returns io.EOF after the last.
func (f *File) readNames(names []string) ([]string, error) {
	buf := buffer.Get(32 << 10)
	defer buffer.Put(buf)
	n, err := retry(func() (int, error) { return unix.ReadDirent(f.fd, buf) })
	if err != nil {
		return names, err
	}
	if n == 0 {
		return names, io.EOF
	}
	_, _, names = unix.ParseDirent(buf[:n], -1, names)
	return names, nil
}

// Readlink returns the target of the symlink name in the folder f.
func (f *File) Readlink(name string) (string, error) {
	for size := 256; ; size *= 8 {
		buf := make([]byte, size)
		n, err := retry(func() (int, error) { return unix.Readlinkat(f.fd, name, buf) })
		switch {
		case errors.Is(err, unix.EINVAL):
			return "", ErrReplaced
		case err != nil:
			return "", err
		case n < size:
			return string(buf[:n]), nil
		}
	}
}

// Flags returns those that chattr has set on f.
func (f *File) Flags() uint32 { return chattr.Get(f.fd) }

// Xattrs returns f's extended attributes, sorted by name.
func (f *File) Xattrs() ([]manifest.Xattr, error) {
	return readXattrs(
		func(buf []byte) (int, error) { return unix.Flistxattr(f.fd, buf) },
		func(attr string, buf []byte) (int, error) { return unix.Fgetxattr(f.fd, attr, buf) })
}

// XattrsOf returns those of an entry of the folder f that must not be opened.
func (f *File) XattrsOf(name string) ([]manifest.Xattr, error) {
	path := f.anchored(name)
	return readXattrs(
		func(buf []byte) (int, error) { return unix.Llistxattr(path, buf) },
		func(attr string, buf []byte) (int, error) { return unix.Lgetxattr(path, attr, buf) })
}

func readXattrs(list func([]byte) (int, error), get func(string, []byte) (int, error)) ([]manifest.Xattr, error) {
	names, err := readSized(list)
	if errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENOSYS) {
		return nil, nil
	} else if err != nil || names == "" {
		return nil, err
	}
	var attrs []manifest.Xattr
	var ofACL, ofOther error
	for _, name := range slices.Compact(slices.Sorted(strings.SplitSeq(strings.TrimSuffix(names, "\x00"), "\x00"))) {
		value, err := readSized(func(buf []byte) (int, error) { return get(name, buf) })
		switch {
		case err == nil:
			attrs = append(attrs, manifest.Xattr{Name: name, Value: value})
		case errors.Is(err, errNoAttribute):
		case acl.Holds(name):
			ofACL = err
		default:
			ofOther = fmt.Errorf("%w: %w", ErrBesidesACL, err)
		}
	}
	return acl.WithoutAliases(attrs), cmp.Or(ofACL, ofOther)
}

// readSized asks a call for its size, and then for its bytes.
func readSized(call func([]byte) (int, error)) (string, error) {
	for attempt := 0; ; attempt++ {
		size, err := retry(func() (int, error) { return call(nil) })
		if err != nil || size == 0 {
			return "", err
		}
		buf := make([]byte, size)
		if size, err = retry(func() (int, error) { return call(buf) }); err == nil {
			return string(buf[:size]), nil
		} else if !errors.Is(err, unix.ERANGE) || attempt == 3 {
			return "", err
		}
	}
}
