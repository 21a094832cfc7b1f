package disk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or folder.
type file struct {
	volume   *Volume
	inode    *inode
	path     string
	position int64
	writable bool
	closed   bool
}

func (f *file) check(op string, writes bool) error {
	switch {
	case f.closed:
		return failure(op, f.path, fs.ErrClosed)
	case writes && !f.writable:
		return failure(op, f.path, syscall.EBADF)
	case f.volume.Broken:
		return failure(op, f.path, syscall.EIO)
	case writes && f.volume.ReadOnly:
		return failure(op, f.path, syscall.EROFS)
	}
	return nil
}

func (f *file) Close() error {
	if f.closed {
		return failure("close", f.path, fs.ErrClosed)
	}
	f.closed = true
	return nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	f.volume.wait(f.volume.ReadTime)
	if m := f.volume.Mechanism; m != nil {
		m.Transfer(f.path, false, at, int64(len(p)))
	}
	if err := f.check("read", false); err != nil {
		return 0, err
	}
	there := int(max(0, min(int64(len(p)), f.inode.size-at)))
	switch n := f.inode.read(p[:there], at); {
	case n < there:
		return n, failure("read", f.path, syscall.EIO)
	case n < len(p):
		return n, io.EOF
	}
	return len(p), nil
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (int, error) {
	if m := f.volume.Mechanism; m != nil {
		m.Transfer(f.path, true, at, int64(len(p)))
	}
	if err := f.change("write", at+int64(len(p)), func() { f.inode.write(p, at) }); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (f *file) Preallocate(at, length int64) error {
	return f.change("fallocate", at+length, func() { f.inode.allocated = max(f.inode.allocated, at+length) })
}

// Truncate is as in os.File.
func (f *file) Truncate(size int64) error {
	return f.change("truncate", size, func() {
		f.inode.resize(size)
		f.inode.allocated = min(f.inode.allocated, size)
	})
}

// Punch frees the space of whole pages, which then read as zeros.
func (f *file) Punch(at, size int64) error {
	if at%pageSize != 0 || size%pageSize != 0 {
		return failure("fallocate", f.path, syscall.EINVAL)
	}
	return f.change("fallocate", 0, func() { f.inode.punch(pagesFor(at), pagesFor(at+size)) })
}

// change makes a change that needs space up to end.
func (f *file) change(op string, end int64, do func()) error {
	if err := f.check(op, true); err != nil {
		return err
	}
	before := f.inode.space()
	if end-before-int64(len(f.inode.holes))*pageSize > f.volume.free() {
		return failure(op, f.path, syscall.ENOSPC)
	}
	do()
	if f.inode.links > 0 {
		f.volume.used += f.inode.space() - before
	}
	return nil
}

func (f *file) Sync() error {
	f.volume.wait(f.volume.SyncTime)
	if m := f.volume.Mechanism; m != nil {
		m.Flush()
	}
	if err := f.check("sync", false); err != nil {
		return err
	}
	f.inode.sync()
	return nil
}

func (f *file) SyncData() error             { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)    { return false, nil }
func (*file) Prefetch(_, _ int64) error     { return nil }
func (*file) Fd() uintptr                   { return vfs.InvalidFd }
func (f *file) Stat() (vfs.FileInfo, error) { return describe(f.path, f.inode), f.check("stat", false) }

type info struct {
	name     string
	size     int64
	modified time.Time
	folder   bool
}

func describe(name string, n *inode) info {
	return info{path.Base(name), n.size, n.modified, n.isFolder()}
}

func (i info) Name() string         { return i.name }
func (i info) Size() int64          { return i.size }
func (i info) ModTime() time.Time   { return i.modified }
func (i info) IsDir() bool          { return i.folder }
func (info) Sys() any               { return nil }
func (info) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i info) Mode() fs.FileMode {
	if i.folder {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
