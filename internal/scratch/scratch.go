// Package scratch keeps a command's table in a temporary folder, since it may have billions of rows.
package scratch

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// DB is such a table. Its memory is bounded, and nothing in it outlasts the command.
type DB struct {
	*pebble.DB
	dir string
}

// quitter ends the process if the table can't be written. Pebble would try for ever, and hold up each writer meanwhile.
type quitter struct {
	dir  string
	once sync.Once
}

func (*quitter) Infof(string, ...any) {}

func (q *quitter) Errorf(format string, args ...any) { q.Fatalf(format, args...) }

func (q *quitter) Fatalf(format string, args ...any) {
	q.once.Do(func() {
		fmt.Fprintf(os.Stderr, "meshvault: %s; %s\n", fmt.Sprintf(format, args...), advice)
		_ = os.RemoveAll(q.dir)
		os.Exit(1)
	})
}

const advice = "set TMPDIR to a folder that has room"

// Open makes an empty table in a new folder under parent.
func Open(parent string) (*DB, error) {
	dir, err := os.MkdirTemp(parent, "meshvault-scratch-")
	if err != nil {
		return nil, fmt.Errorf("%w; %s", err, advice)
	}
	options := &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 32 << 20, Logger: &quitter{dir: dir}}
	// The keys are hashes, which don't compress. Bloom filters would outgrow the cache, and then slow each lookup (journal/archives.md).
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &DB{db, dir}, nil
}

// Close deletes the table.
func (db *DB) Close() error { return errors.Join(db.DB.Close(), os.RemoveAll(db.dir)) }
