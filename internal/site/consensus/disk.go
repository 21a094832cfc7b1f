package consensus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/backoff"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// One Pebble database holds the log and the state, so one write-ahead log orders
// them. Only appends to the Raft log are synced. A crash may lose applied entries
// and truncations, but never one without what came after it.
//
//	00 'e'         the epochs to which this node is pledged
//	00 'i'         this disk's ID
//	00 'l' index   a log entry                     \
//	00 't'         the last entry truncated away    | replaced as a whole
//	00 'w'         the digest of the whole state    | by a state transfer
//	01 … fe        the replicated state            /
const (
	pledgesKey   = "\x00e"
	identityKey  = "\x00i"
	entryPrefix  = "\x00l"
	truncatedKey = "\x00t"
	digestKey    = "\x00w"
	stateStart   = "\x01"
	stateEnd     = "\xff"
)

type disk struct {
	db      *pebble.DB
	options *pebble.Options
	fs      vfs.FS
	dir     string
	id      atomic.Uint64
	hot     hotRows
	digests digests
}

// openDisk fails with ErrDamaged unless the database is whole. It tells damaged of bad sectors, and of rot that shows later.
func openDisk(fs vfs.FS, dir string, extraCache int64, log *slog.Logger, damaged func(error)) (*disk, error) {
	paced := backoff.Wrap(fs, func(err error) { log.Error("can't compact the site's state yet", "error", err) })
	options := &pebble.Options{
		FS: paced, Logger: libraryLog{log}, FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize: 64<<20 + extraCache, MemTableSize: 8 << 20, MemTableStopWritesThreshold: 4,
		EventListener: &pebble.EventListener{BackgroundError: paced.Failed},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	var proven atomic.Bool
	reportDamage(options, &proven, damaged)
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	if damaged != nil && vfsutil.IsDiskFault(err) {
		damaged(fmt.Errorf("%s is damaged: %w", dir, err))
	}
	if err != nil {
		return nil, asDamage(err)
	}
	if err := proveWhole(db); err != nil {
		return nil, errors.Join(asDamage(err), db.Close())
	}
	proven.Store(true)
	d := &disk{db: db, options: options, fs: fs, dir: dir}
	if id, known := kv.Load[uint64](reader{db}, []byte(identityKey)); known {
		d.id.Store(id)
	} else if err := d.setID(randomID()); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return d, nil
}

func (d *disk) setID(id uint64) error {
	defer d.id.Store(id)
	return d.db.Set([]byte(identityKey), kv.Encode(id), pebble.Sync)
}

// randomID avoids zero and the top values, which Raft reserves.
func randomID() uint64 { return rand.Uint64N(1<<63-1) + 1 }

func (d *disk) view(read func(reader)) {
	snapshot := d.db.NewSnapshot()
	defer func() { must(snapshot.Close()) }()
	read(reader{snapshot})
}

func numberKey(prefix string, n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), n)
}

// diskError is the panic with which a failing disk stops the node.
type diskError struct{ error }

func (e diskError) Unwrap() error { return e.error }

// stopOnDiskError, when deferred, stops the member if its disk has failed. Whoever
// recovers from the panic would otherwise leave a node that fails request after request.
func (g *Group) stopOnDiskError() {
	if p := recover(); p != nil {
		if failure, ok := p.(diskError); ok {
			g.stop(failure.error)
		}
		panic(p)
	}
}

func must(err error) {
	if err != nil {
		panic(diskError{rpc.Errorf(rpc.Unavailable, "the disk that holds the site's state failed: %w", err)})
	}
}

// reader is a kv.Reader whose open bounds are those of the replicated state.
type reader struct{ from pebble.Reader }

func (r reader) Get(key []byte) ([]byte, bool) {
	value, closer, err := r.from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	must(err)
	value = bytes.Clone(value)
	must(closer.Close())
	return value, true
}

func (r reader) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] { return scan(r, lo, hi, forwards) }

func (r reader) ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte] { return scan(r, lo, hi, backwards) }

func (r reader) open(lo, hi []byte) (*pebble.Iterator, func()) {
	it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	must(err)
	return it, func() { must(it.Close()) }
}

// opener gives a scan its iterator, and a function that ends its use and reports its error.
type opener interface {
	open(lo, hi []byte) (*pebble.Iterator, func())
}

type direction struct{ first, next func(*pebble.Iterator) bool }

var (
	// A key is its own prefix. Next would step through every old value of a key that is often set.
	forwards  = direction{(*pebble.Iterator).First, (*pebble.Iterator).NextPrefix}
	backwards = direction{(*pebble.Iterator).Last, (*pebble.Iterator).Prev}
)

func scan(from opener, lo, hi []byte, way direction) iter.Seq2[[]byte, []byte] {
	if len(lo) == 0 {
		lo = []byte(stateStart)
	}
	if hi == nil {
		hi = []byte(stateEnd)
	}
	return func(yield func(key, value []byte) bool) {
		if bytes.Compare(lo, hi) >= 0 {
			return
		}
		it, done := from.open(lo, hi)
		defer done()
		for ok := way.first(it); ok; ok = way.next(it) {
			value, err := it.ValueAndErr()
			must(err)
			if !yield(bytes.Clone(it.Key()), bytes.Clone(value)) {
				return
			}
		}
	}
}

func stateKey(key []byte) []byte {
	if string(key) < stateStart || string(key) >= stateEnd {
		panic(fmt.Sprintf("key %q is reserved", key))
	}
	return key
}

func commit(batch *pebble.Batch, options *pebble.WriteOptions) {
	must(batch.Commit(options))
	must(batch.Close())
}

// libraryLog passes on what Pebble and Raft have to say. Their routine messages
// are of no use to an operator.
type libraryLog struct{ log *slog.Logger }

func (libraryLog) Debug(...any)                       {}
func (libraryLog) Debugf(string, ...any)              {}
func (l libraryLog) Info(v ...any)                    { l.log.Debug(fmt.Sprint(v...)) }
func (l libraryLog) Infof(format string, v ...any)    { l.Info(fmt.Sprintf(format, v...)) }
func (l libraryLog) Warning(v ...any)                 { l.Info(v...) }
func (l libraryLog) Warningf(format string, v ...any) { l.Infof(format, v...) }
func (l libraryLog) Error(v ...any)                   { l.log.Error(fmt.Sprint(v...)) }
func (l libraryLog) Errorf(format string, v ...any)   { l.Error(fmt.Sprintf(format, v...)) }
func (l libraryLog) Fatal(v ...any)                   { l.Panic(v...) }
func (l libraryLog) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (libraryLog) Panic(v ...any)                     { panic(diskError{errors.New(fmt.Sprint(v...))}) }
func (l libraryLog) Panicf(format string, v ...any)   { l.Panic(fmt.Sprintf(format, v...)) }
