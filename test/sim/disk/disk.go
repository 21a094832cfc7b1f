// Package disk is the simulation's file system. It is in memory, takes virtual
// time, loses what was not synced when the power fails, and can fill up or break.
package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Roomy is the capacity of a new volume.
const Roomy = 64 << 30

// FS is a set of volumes. Each folder two levels below the root, such as /data/hamburg-1, is one.
type FS struct {
	// ReadTime and SyncTime are those of new volumes.
	ReadTime, SyncTime time.Duration

	// Instead, if it is set, may return another file system for the caller to see in place of this one.
	Instead func() *FS

	root    *inode
	volumes map[string]*Volume
	locks   map[string]bool
}

// New returns an empty file system.
func New() *FS {
	return &FS{root: newFolder(), volumes: map[string]*Volume{}, locks: map[string]bool{}}
}

// seen returns the file system that the caller sees.
func (d *FS) seen() *FS {
	if d.Instead == nil {
		return d
	}
	return cmp.Or(d.Instead(), d)
}

// Volume is one disk.
type Volume struct {
	// ReadTime and SyncTime are the longest that a read and a sync take.
	ReadTime, SyncTime time.Duration
	Capacity           int64
	// Broken makes every operation fail with EIO.
	Broken bool
	// ReadOnly makes every change to a file's contents fail with EROFS.
	ReadOnly bool
	// Mechanism, if it is set, takes the time of every read, write and sync of a file.
	Mechanism Mechanism

	used int64
}

// Mechanism is a model of a disk's speed. Its methods return once the operation has ended.
type Mechanism interface {
	Transfer(name string, writing bool, at, size int64)
	Flush()
}

// Used returns the bytes in use.
func (v *Volume) Used() int64 { return v.used }

func (v *Volume) free() int64 { return max(0, v.Capacity-v.used) }

func (*Volume) wait(longest time.Duration) {
	if longest > 0 {
		time.Sleep(rand.N(longest))
	}
}

func split(name string) []string {
	return strings.FieldsFunc(name, func(r rune) bool { return r == '/' })
}

// Volume returns the volume that a path is on.
func (d *FS) Volume(name string) *Volume {
	d = d.seen()
	parts := split(name)
	key := strings.Join(parts[:min(len(parts), 2)], "/")
	if d.volumes[key] == nil {
		d.volumes[key] = &Volume{ReadTime: d.ReadTime, SyncTime: d.SyncTime, Capacity: Roomy}
	}
	return d.volumes[key]
}

func failure(op, name string, err error) error { return &fs.PathError{Op: op, Path: name, Err: err} }

// find returns a path's inode, which is nil if it has none, and the folder that would hold it.
func (d *FS) find(op, name string) (folder, found *inode, err error) {
	if d.Volume(name).Broken {
		return nil, nil, failure(op, name, syscall.EIO)
	}
	found = d.seen().root
	for _, part := range split(name) {
		switch folder = found; {
		case folder == nil:
			return nil, nil, failure(op, name, syscall.ENOENT)
		case !folder.isFolder():
			return nil, nil, failure(op, name, syscall.ENOTDIR)
		}
		found = folder.entries[part]
	}
	return folder, found, nil
}

// existing is find for a path that must exist.
func (d *FS) existing(op, name string) (folder, found *inode, err error) {
	if folder, found, err = d.find(op, name); err == nil && found == nil {
		err = failure(op, name, syscall.ENOENT)
	}
	return folder, found, err
}

// bind makes name, in its folder, refer to an inode, or with nil to nothing.
func (d *FS) bind(folder *inode, name string, n *inode) {
	volume, base := d.Volume(name), path.Base(name)
	if old := folder.entries[base]; old != nil {
		old.links--
		volume.used -= old.space()
		delete(folder.entries, base)
	}
	if n != nil {
		n.links++
		volume.used += n.space()
		folder.entries[base] = n
	}
}

// Create makes a new, empty file.
func (d *FS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	folder, old, err := d.find("create", name)
	if err != nil {
		return nil, err
	}
	if old != nil && old.isFolder() {
		return nil, failure("create", name, syscall.EISDIR)
	}
	d.bind(folder, name, &inode{modified: time.Now()})
	return d.open(name, true)
}

func (d *FS) open(name string, writable bool) (vfs.File, error) {
	_, found, err := d.existing("open", name)
	if err != nil {
		return nil, err
	}
	return &file{volume: d.Volume(name), inode: found, path: name, writable: writable}, nil
}

// Open opens a file for reading.
func (d *FS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) { return d.open(name, false) }

// OpenDir opens a folder for syncing.
func (d *FS) OpenDir(name string) (vfs.File, error) { return d.open(name, false) }

// OpenReadWrite opens a file, which it creates if need be.
func (d *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.open(name, true)
	if errors.Is(err, fs.ErrNotExist) {
		return d.Create(name, category)
	}
	return f, err
}

// ReuseForWrite renames a file and opens it.
func (d *FS) ReuseForWrite(from, to string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(from, to); err != nil {
		return nil, err
	}
	return d.open(to, true)
}

// Link gives a file a second name.
func (d *FS) Link(from, to string) error {
	_, found, fromErr := d.existing("link", from)
	folder, old, toErr := d.find("link", to)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	if old != nil {
		return failure("link", to, syscall.EEXIST)
	}
	d.bind(folder, to, found)
	return nil
}

// Rename moves a file or a folder, in place of any other.
func (d *FS) Rename(from, to string) error {
	source, found, err := d.existing("rename", from)
	if err != nil {
		return err
	}
	target, old, err := d.find("rename", to)
	if err != nil {
		return err
	}
	if old != nil && len(old.entries) > 0 {
		return failure("rename", to, syscall.ENOTEMPTY)
	}
	d.bind(source, from, nil)
	d.bind(target, to, found)
	return nil
}

// Remove removes a file or an empty folder.
func (d *FS) Remove(name string) error {
	folder, found, err := d.existing("remove", name)
	if err != nil {
		return err
	}
	if len(found.entries) > 0 {
		return failure("remove", name, syscall.ENOTEMPTY)
	}
	d.bind(folder, name, nil)
	return nil
}

// RemoveAll removes a path and all below it, if it exists.
func (d *FS) RemoveAll(name string) error {
	folder, _, err := d.existing("remove", name)
	if err == nil {
		d.bind(folder, name, nil)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// MkdirAll makes a folder and those above it.
func (d *FS) MkdirAll(name string, _ fs.FileMode) error {
	at := "/"
	for _, part := range split(name) {
		at = path.Join(at, part)
		switch folder, found, err := d.find("mkdir", at); {
		case err != nil:
			return err
		case found == nil:
			d.bind(folder, at, newFolder())
		case !found.isFolder():
			return failure("mkdir", at, syscall.ENOTDIR)
		}
	}
	return nil
}

type unlocker func()

func (u unlocker) Close() error {
	u()
	return nil
}

// Lock creates a file and locks it.
func (d *FS) Lock(name string) (io.Closer, error) {
	if d = d.seen(); d.locks[name] {
		return nil, syscall.EAGAIN
	}
	if _, err := d.Create(name, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	d.locks[name] = true
	return unlocker(func() { delete(d.locks, name) }), nil
}

// Unlock releases the locks on a volume, whose process has ended.
func (d *FS) Unlock(volume string) {
	maps.DeleteFunc(d.locks, func(name string, _ bool) bool { return strings.HasPrefix(name, volume+"/") })
}

// List returns the names in a folder.
func (d *FS) List(name string) ([]string, error) {
	_, found, err := d.existing("open", name)
	if err != nil {
		return nil, err
	}
	if !found.isFolder() {
		return nil, failure("readdir", name, syscall.ENOTDIR)
	}
	return slices.Sorted(maps.Keys(found.entries)), nil
}

// Stat describes a path.
func (d *FS) Stat(name string) (vfs.FileInfo, error) {
	_, found, err := d.existing("stat", name)
	if err != nil {
		return nil, err
	}
	return describe(name, found), nil
}

// GetDiskUsage describes the volume that a path is on.
func (d *FS) GetDiskUsage(name string) (vfs.DiskUsage, error) {
	v := d.Volume(name)
	_, _, err := d.existing("statfs", name)
	return vfs.DiskUsage{AvailBytes: uint64(v.free()), TotalBytes: uint64(v.Capacity), UsedBytes: uint64(v.used)}, err
}

// PathBase is path.Base.
func (*FS) PathBase(name string) string { return path.Base(name) }

// PathJoin is path.Join.
func (*FS) PathJoin(parts ...string) string { return path.Join(parts...) }

// PathDir is path.Dir.
func (*FS) PathDir(name string) string { return path.Dir(name) }

// Unwrap returns nil, since the file system wraps no other.
func (*FS) Unwrap() vfs.FS { return nil }
