package consensus

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// reportDamage has a database tell damaged of rot and of bad sectors in its files.
func reportDamage(options *pebble.Options, damaged func(error)) {
	options.FS = &readGuard{options.FS, damaged}
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		damaged(fmt.Errorf("%s is damaged: %w", info.Path, info.Details))
	}
}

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
	if vfsutil.IsDiskFault(err) {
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
