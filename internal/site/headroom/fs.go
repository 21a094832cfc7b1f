package headroom

import (
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The kinds of file that Pebble writes in the background, and writes again if it fails.
const (
	Flushes     vfs.DiskWriteCategory = "pebble-memtable-flush"
	Compactions vfs.DiskWriteCategory = "pebble-compaction"
)

// FS returns a file system on which no write fails for lack of space, but for
// those to files of the given kinds. A sync that fails for any reason stops
// the node, since the kernel may have dropped the data.
func (h *Headroom) FS(except ...vfs.DiskWriteCategory) vfs.FS { return &guardedFS{h.fs, h, except} }

// guardedFS is used by pointer, because Pebble compares file systems with ==.
type guardedFS struct {
	vfs.FS
	headroom *Headroom
	except   []vfs.DiskWriteCategory
}

func (g *guardedFS) Unwrap() vfs.FS { return g.FS }

func (g *guardedFS) open(kind vfs.DiskWriteCategory, open func() (vfs.File, error)) (f vfs.File, err error) {
	if slices.Contains(g.except, kind) {
		return open()
	}
	if err := g.headroom.retry(func() error { f, err = open(); return err }); err != nil {
		return nil, err
	}
	if kind == writeAheadLog {
		f = padLog(f)
	}
	return guardedFile{f, g.headroom}, nil
}

func (g *guardedFS) Create(name string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	return g.open(kind, func() (vfs.File, error) { return g.FS.Create(name, kind) })
}

func (g *guardedFS) ReuseForWrite(from, to string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	return g.open(kind, func() (vfs.File, error) { return g.FS.ReuseForWrite(from, to, kind) })
}

func (g *guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedFile{dir, g.headroom}, nil
}

func (g *guardedFS) Link(from, to string) error {
	return g.headroom.retry(func() error { return g.FS.Link(from, to) })
}

func (g *guardedFS) Rename(from, to string) error {
	return g.headroom.retry(func() error { return g.FS.Rename(from, to) })
}

func (g *guardedFS) MkdirAll(dir string, perm os.FileMode) error {
	return g.headroom.retry(func() error { return g.FS.MkdirAll(dir, perm) })
}

type guardedFile struct {
	vfs.File
	headroom *Headroom
}

func (g guardedFile) Write(p []byte) (written int, err error) {
	err = g.headroom.retry(func() error {
		n, err := g.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, g.headroom.must(err)
}

func (g guardedFile) Sync() error     { return g.headroom.must(g.File.Sync()) }
func (g guardedFile) SyncData() error { return g.headroom.must(g.File.SyncData()) }
func (g guardedFile) Close() error    { return g.headroom.must(g.File.Close()) }

func (g guardedFile) SyncTo(length int64) (bool, error) {
	full, err := g.File.SyncTo(length)
	return full, g.headroom.must(err)
}
