//go:build linux || darwin

package dirfs

import (
	"errors"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/acl"
	"github.com/meshvault/meshvault/internal/host/chattr"
)

// HasOwners says that files have Unix owners and modes here.
const HasOwners = true

// Node is a file whose metadata can be read and set: an open one, or else a
// name in a directory.
type Node struct {
	fd   int
	dir  *Dir
	name string
}

// Self returns the directory itself.
func (d *Dir) Self() Node { return Node{fd: d.fd} }

// Named returns whatever is called name. A symlink stands for itself.
func (d *Dir) Named(name string) Node { return Node{dir: d, name: name} }

// Opened returns f, which was opened in d and must stay open.
func (d *Dir) Opened(f *os.File) Node { return Node{fd: int(f.Fd())} }

func (n Node) call(op string, open, named func() error) error {
	if n.dir == nil {
		return call(op, open)
	}
	return call(op, named)
}

// Stat describes n.
//
//nolint:unconvert // the fields' types differ between systems
func (n Node) Stat() (Info, error) {
	var st unix.Stat_t
	if err := n.call("stat",
		func() error { return unix.Fstat(n.fd, &st) },
		func() error { return unix.Fstatat(n.dir.fd, n.name, &st, unix.AT_SYMLINK_NOFOLLOW) },
	); err != nil {
		return Info{}, err
	}
	return Info{
		Type: manifest.TypeOfUnix(uint32(st.Mode)),
		Mode: uint32(st.Mode) & 0o7777, UID: st.Uid, GID: st.Gid, Size: uint64(st.Size), Links: uint64(st.Nlink),
		ModTime:    manifest.Time{Sec: int64(st.Mtim.Sec), Nsec: uint32(st.Mtim.Nsec)},
		ChangeTime: manifest.Time{Sec: int64(st.Ctim.Sec), Nsec: uint32(st.Ctim.Nsec)},
		Major:      unix.Major(uint64(st.Rdev)), Minor: unix.Minor(uint64(st.Rdev)),
		ID: FileID{uint64(st.Dev), st.Ino},
	}, nil
}

// Chown sets the owner and the group. -1 leaves one as it is.
func (n Node) Chown(uid, gid int) error {
	return n.call("chown",
		func() error { return unix.Fchown(n.fd, uid, gid) },
		func() error { return unix.Fchownat(n.dir.fd, n.name, uid, gid, unix.AT_SYMLINK_NOFOLLOW) })
}

// Chmod sets the mode of anything but a symlink.
func (n Node) Chmod(mode uint32) error {
	return n.call("chmod",
		func() error { return unix.Fchmod(n.fd, mode) },
		func() error { return n.dir.chmod(n.name, mode) })
}

// SetTime sets the times of modification and access.
func (n Node) SetTime(t manifest.Time) error {
	ts, err := unix.TimeToTimespec(t.Time())
	if err != nil {
		return os.NewSyscallError("set time", err)
	}
	times := [2]unix.Timespec{ts, ts}
	return n.call("set time",
		func() error { return futimens(n.fd, &times) },
		func() error { return unix.UtimesNanoAt(n.dir.fd, n.name, times[:], unix.AT_SYMLINK_NOFOLLOW) })
}

// Xattrs returns the extended attributes that the caller can read.
func (n Node) Xattrs() (xattrs []manifest.Xattr, err error) {
	names, err := n.read("list attributes",
		func(buf []byte) (int, error) { return unix.Flistxattr(n.fd, buf) },
		func(buf []byte) (int, error) { return unix.Llistxattr(n.dir.anchored(n.name), buf) })
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	}
	for name := range strings.FieldsFuncSeq(names, func(r rune) bool { return r == 0 }) {
		if value, err := n.read("get attribute",
			func(buf []byte) (int, error) { return unix.Fgetxattr(n.fd, name, buf) },
			func(buf []byte) (int, error) { return unix.Lgetxattr(n.dir.anchored(n.name), name, buf) },
		); err == nil {
			xattrs = append(xattrs, manifest.Xattr{Name: name, Value: value})
		}
	}
	return acl.WithoutAliases(xattrs), err
}

// read makes a call that first reports the size of its result, then fills a buffer.
func (n Node) read(op string, open, named func([]byte) (int, error)) (string, error) {
	get := named
	if n.dir == nil {
		get = open
	}
	var buf []byte
	err := call(op, func() error {
		size, err := get(nil)
		if err == nil && size > 0 {
			buf = make([]byte, size)
			size, err = get(buf)
			buf = buf[:max(size, 0)]
		}
		return err
	})
	return string(buf), err
}

// SetXattr sets an extended attribute.
func (n Node) SetXattr(x manifest.Xattr) error {
	return n.call("set attribute "+x.Name,
		func() error { return unix.Fsetxattr(n.fd, x.Name, []byte(x.Value), 0) },
		func() error { return unix.Lsetxattr(n.dir.anchored(n.name), x.Name, []byte(x.Value), 0) })
}

// RemoveXattr removes an extended attribute.
func (n Node) RemoveXattr(name string) error {
	return n.call("remove attribute "+name,
		func() error { return unix.Fremovexattr(n.fd, name) },
		func() error { return unix.Lremovexattr(n.dir.anchored(n.name), name) })
}

// Flags returns those that chattr has set on a file or folder.
func (n Node) Flags() (flags uint32) {
	_ = n.opened(func(fd int) error { // What can't be opened has none to go by.
		flags = chattr.Get(fd)
		return nil
	})
	return flags
}

// ChangeFlags sets some of chattr's flags on a file or folder, and clears others.
func (n Node) ChangeFlags(set, unset uint32) error {
	return n.opened(func(fd int) error { return chattr.Change(fd, set, unset) })
}

func (n Node) opened(use func(fd int) error) error {
	if n.dir == nil {
		return use(n.fd)
	}
	fd, err := openat(n.dir.fd, n.name, unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return use(fd)
}
