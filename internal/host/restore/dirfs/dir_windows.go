package dirfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/windows"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// HasOwners says that files have Unix owners and modes here.
const HasOwners = false

// Dir is a directory. On Windows it is only a path, each part of which was
// seen not to be a link. It is safe for concurrent use.
type Dir struct{ path *location }

// Open opens the directory at path. Only here are symlinks followed.
func Open(path string) (*Dir, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	_, err = os.Stat(path)
	return &Dir{&location{name: path}}, err
}

// at calls f with the path of name, unless Windows would take name for
// something else: a path, a stream, a device or another name.
func (d *Dir) at(name string, f func(path string) error) error {
	if name != "." && (!filepath.IsLocal(name) || strings.ContainsAny(name, `\:`) || strings.TrimRight(name, ". ") != name) {
		return errors.New("the name is not allowed on Windows")
	}
	return f(d.Path(name))
}

// Close releases d.
func (d *Dir) Close() {}

// OpenDir opens the directory called name.
func (d *Dir) OpenDir(name string) (*Dir, error) {
	info, err := d.Lstat(name)
	if err == nil && info.Type != manifest.Dir {
		err = errors.New("not a directory")
	}
	if err != nil {
		return nil, err
	}
	return &Dir{&location{d.path, name}}, nil
}

// OpenFile opens name with the flags of [os.OpenFile].
func (d *Dir) OpenFile(name string, flags int) (f *os.File, err error) {
	err = d.at(name, func(path string) error {
		f, err = os.OpenFile(path, flags|windows.O_FILE_FLAG_OPEN_REPARSE_POINT, 0o600)
		return err
	})
	return f, err
}

// Mkdir makes a directory.
func (d *Dir) Mkdir(name string) error {
	return d.at(name, func(path string) error { return os.Mkdir(path, 0o700) })
}

// MakeSpecial makes a symlink. Windows has no other special files.
func (d *Dir) MakeSpecial(name string, e *manifest.Entry) error {
	if e.Type != manifest.Symlink {
		return fmt.Errorf("make %s: %w", e.Type, errors.ErrUnsupported)
	}
	return d.at(name, func(path string) error { return os.Symlink(e.Target, path) })
}

// Readlink returns the target of a symlink.
func (d *Dir) Readlink(name string) (string, error) { return os.Readlink(d.Path(name)) }

// Link makes name another name of the file old in the directory from.
func (d *Dir) Link(from *Dir, old, name string) error {
	return d.at(name, func(path string) error { return os.Link(from.Path(old), path) })
}

// Rename moves old over name, which must not be a directory.
func (d *Dir) Rename(old, name string) error {
	return d.at(name, func(path string) error {
		if info, err := d.Lstat(name); err == nil && info.Type == manifest.File {
			_ = os.Chmod(path, 0o600) // a read-only file can't be replaced
		}
		return os.Rename(d.Path(old), path)
	})
}

// Remove removes a name that is no directory.
func (d *Dir) Remove(name string) error { return d.at(name, os.Remove) }

// RemoveDir removes an empty directory.
func (d *Dir) RemoveDir(name string) error { return d.at(name, os.Remove) }

// Lstat describes name.
func (d *Dir) Lstat(name string) (info Info, err error) {
	err = d.at(name, func(path string) error {
		info, err = Node{path}.Stat()
		return err
	})
	return info, err
}

// IsMount returns false: a mounted volume counts as a link here, and is never entered.
func (d *Dir) IsMount(*Dir) bool { return false }

// NextData returns the first offset from offset on that is not known to be in a hole.
func NextData(_ *os.File, offset int64) int64 { return offset }

// MaxOpen is how many files this process may have open.
func MaxOpen() int { return 1 << 20 }

// IsFull reports whether err says that the disk or a quota is full.
func IsFull(err error) bool {
	return errors.Is(err, windows.ERROR_DISK_FULL) || errors.Is(err, windows.ERROR_HANDLE_DISK_FULL)
}

// Node is a file whose metadata can be read and set.
type Node struct{ path string }

// Self returns the directory itself.
func (d *Dir) Self() Node { return Node{d.Path(".")} }

// Named returns whatever is called name. A symlink stands for itself.
func (d *Dir) Named(name string) Node { return Node{d.Path(name)} }

// Opened returns f, which was opened in d.
func (d *Dir) Opened(f *os.File) Node { return Node{f.Name()} }

// Stat describes n.
func (n Node) Stat() (Info, error) {
	fi, err := os.Lstat(n.path)
	if err != nil {
		return Info{}, err
	}
	t := manifest.TimeOf(fi.ModTime())
	info := Info{Type: manifest.Symlink, Mode: uint32(fi.Mode().Perm()), Size: uint64(fi.Size()), ModTime: t, ChangeTime: t, Links: 1}
	switch fi.Mode().Type() {
	case 0:
		info.Type = manifest.File
	case fs.ModeDir:
		info.Type = manifest.Dir
	}
	return info, nil
}

// Chown does nothing: Windows has no Unix owners.
func (n Node) Chown(_, _ int) error { return nil }

// Chmod sets or clears the read-only attribute.
func (n Node) Chmod(mode uint32) error { return os.Chmod(n.path, fs.FileMode(mode).Perm()) }

// SetTime sets the times of modification and access of anything but a link.
func (n Node) SetTime(t manifest.Time) error {
	if info, err := n.Stat(); err != nil || info.Type == manifest.Symlink {
		return err
	}
	return os.Chtimes(n.path, t.Time(), t.Time())
}

// Xattrs returns none.
func (n Node) Xattrs() ([]manifest.Xattr, error) { return nil, nil }

// SetXattr fails: Windows has no extended attributes of this kind.
func (n Node) SetXattr(x manifest.Xattr) error {
	return fmt.Errorf("set attribute %s: %w", x.Name, errors.ErrUnsupported)
}

// RemoveXattr does nothing.
func (n Node) RemoveXattr(string) error { return nil }

// Flags returns zero: Windows has none of chattr's.
func (n Node) Flags() uint32 { return 0 }

// ChangeFlags fails, as there are none.
func (n Node) ChangeFlags(_, _ uint32) error { return errors.ErrUnsupported }

// Flush does nothing, since only an administrator may flush a volume.
func (d *Dir) Flush() error { return nil }

// FlushesAll is false: see Flush.
func (d *Dir) FlushesAll() bool { return false }

// SyncFile writes f out.
func SyncFile(f *os.File) error { return f.Sync() }

// Sync writes out the names in d.
func (d *Dir) Sync() error {
	f, err := os.OpenFile(d.Path("."), os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if errors.Is(err, fs.ErrPermission) {
		return nil // This user has made no name there.
	} else if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); !errors.Is(err, windows.ERROR_INVALID_FUNCTION) { // Shares have no such call.
		return err
	}
	return nil
}

// Dup returns d, which needs no closing.
func (d *Dir) Dup() (*Dir, error) { return d, nil }

// SyncInodes has nothing to add here to the Flush that ends every restore.
func (d *Dir) SyncInodes() (done bool, err error) { return false, nil }
