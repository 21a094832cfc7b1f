package vfsutil

import "github.com/cockroachdb/pebble/v2/vfs"

// GuardReads returns a view of fs that tells damaged of each read that meets a bad sector. Pebble itself reports only rot.
func GuardReads(fs vfs.FS, damaged func(error)) vfs.FS { return &readGuard{fs, damaged} }

// readGuard is used by pointer, because Pebble compares file systems with ==.
type readGuard struct {
	vfs.FS
	damaged func(error)
}

func (g *readGuard) Unwrap() vfs.FS { return g.FS }

func (g *readGuard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := g.FS.Open(name, options...)
	if err != nil {
		return nil, g.check(err)
	}
	return guardedReads{f, g}, nil
}

func (g *readGuard) check(err error) error {
	if IsDiskFault(err) {
		g.damaged(err)
	}
	return err
}

type guardedReads struct {
	vfs.File
	guard *readGuard
}

func (f guardedReads) ReadAt(buf []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(buf, offset)
	return n, f.guard.check(err)
}
