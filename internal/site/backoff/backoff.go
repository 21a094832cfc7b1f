// Package backoff makes Pebble pause after a flush or a compaction has failed.
//
// Pebble tries again at once, and a full disk stays full. It reports the failure
// while it holds the database's lock, so a pause there would stop every read and
// write. The pause comes instead when the next attempt creates its file.
package backoff

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pause = time.Second

// FS is the file system of one database.
type FS struct {
	vfs.FS
	report func(error)
	// until is when the latest pause ends, in Unix nanoseconds.
	until atomic.Int64
}

// Wrap returns an FS that passes on to report one failure for each pause.
func Wrap(fs vfs.FS, report func(error)) *FS { return &FS{FS: fs, report: report} }

// Failed is the database's BackgroundError. It does not block.
func (f *FS) Failed(err error) {
	if now := time.Now().UnixNano(); now >= f.until.Load() {
		f.until.Store(now + int64(pause))
		f.report(err)
	}
}

// Create implements vfs.FS. Only tables wait, and not the write-ahead log.
func (f *FS) Create(name string, kind vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		time.Sleep(min(time.Until(time.Unix(0, f.until.Load())), pause))
	}
	return f.FS.Create(name, kind)
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }
