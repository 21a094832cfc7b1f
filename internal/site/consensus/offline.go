package consensus

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math"
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// Offline is the folder of a member that is not running. It lets test/scale write the state of an old site in minutes.
type Offline struct {
	db  *pebble.DB
	sum atomic.Uint64
}

// OpenOffline opens a member's folder.
func OpenOffline(dir string) (*Offline, error) {
	d, err := openDisk(vfs.Default, dir, 0, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		return nil, err
	}
	if err := d.db.Close(); err != nil {
		return nil, err
	}
	options := d.options.Clone() // All rows are merged once, by Finish.
	options.DisableWAL, options.DisableAutomaticCompactions, options.MemTableSize, options.L0StopWritesThreshold = true, true, 128<<20, math.MaxInt32
	options.CompactionConcurrencyRange = func() (int, int) { return runtime.GOMAXPROCS(0), runtime.GOMAXPROCS(0) }
	db, err := pebble.Open(dir, options)
	return &Offline{db: db}, err
}

// State returns the rows as they are now.
func (o *Offline) State() kv.Reader { return reader{o.db} }

// Clear deletes the state and the log. The member keeps its identity.
func (o *Offline) Clear() error {
	return o.db.DeleteRange([]byte(entryPrefix), []byte(stateEnd), pebble.NoSync)
}

// Add adds rows after Clear. No key may come twice. It is safe for concurrent use.
func (o *Offline) Add(rows iter.Seq2[[]byte, []byte]) error {
	batch := o.db.NewBatch()
	defer func() { must(batch.Close()) }()
	for key, value := range rows {
		o.sum.Add(hashRow(key, value))
		must(batch.Set(stateKey(key), value, nil))
		if batch.Len() > 1<<20 {
			if err := batch.Commit(pebble.NoSync); err != nil {
				return err
			}
			batch.Reset()
		}
	}
	return batch.Commit(pebble.NoSync)
}

// Finish leaves the member as if it had received those rows from a leader.
func (o *Offline) Finish(ctx context.Context) error {
	applied := appliedOf(o.State())
	return errors.Join(
		o.db.Set([]byte(truncatedKey), kv.Encode(applied), pebble.NoSync),
		o.db.Set([]byte(digestKey), kv.Encode(digest{At: applied.Index, Sum: o.sum.Load()}), pebble.NoSync),
		o.db.Flush(), o.db.Compact(ctx, []byte{0}, []byte(stateEnd), true))
}

// Close closes the folder.
func (o *Offline) Close() error { return o.db.Close() }
