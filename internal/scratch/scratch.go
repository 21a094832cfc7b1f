// Package scratch keeps a command's table in a temporary folder, since it may have billions of rows.
package scratch

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// DB is such a table. Its memory is bounded, and nothing in it outlasts the command.
type DB struct {
	*pebble.DB
	dir string
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

// Open makes an empty table in a new folder under parent.
func Open(parent string) (*DB, error) {
	dir, err := os.MkdirTemp(parent, "meshvault-scratch-")
	if err != nil {
		return nil, fmt.Errorf("%w; set TMPDIR to a folder that can be written", err)
	}
	options := &pebble.Options{DisableWAL: true, MemTableSize: 16 << 20, CacheSize: 32 << 20, Logger: silentLogger{pebble.DefaultLogger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &DB{db, dir}, nil
}

// Close deletes the table.
func (db *DB) Close() error { return errors.Join(db.DB.Close(), os.RemoveAll(db.dir)) }
