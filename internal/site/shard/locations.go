package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/backoff"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// The kinds of key in the map. Numbers in keys are big endian.
const (
	keyLineage = 'l' // → the lineage that the map describes, with its version
	keyName    = 'n' // name → entry
	keyPlace   = 'p' // volume, offset → name, shard size u32; for each entry's Home
	keyVolume  = 'v' // volume → volumeRow
	keyDropped = 'd' // time, name → shard size u32; for each entry that is Dropped
	keySpell   = 's' // a disk's path → spellRow

	mapVersion = 1
)

func key(kind byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 48), kind)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func nameKey(n Name) []byte { return n.appendTo(key(keyName)) }

func placeKey(at place) []byte { return key(keyPlace, at.Volume, uint64(at.Offset)) }

func droppedKey(n Name, e *entry) []byte { return n.appendTo(key(keyDropped, uint64(e.Dropped))) }

// entry says where a shard is.
type entry struct {
	_        struct{} `cbor:",toarray"`
	Size     uint32
	Label    Label
	Metadata uint32
	// Home is the record that the node answers for.
	Home place
	// Copy and Excerpts are on flash. They lapse, unannounced, with their volumes.
	Copy     *place
	Excerpts []cached
	// Dropped is when the site stopped needing the shard, in Unix nanoseconds, or zero.
	Dropped int64
}

func (e *entry) header(n Name) header {
	return header{name: n, label: e.Label, metadata: e.Metadata, size: e.Size}
}

// cached is a range of a shard, and where its first byte is.
type cached struct {
	_    struct{} `cbor:",toarray"`
	Part pack.Range
	At   place
}

// resident is a record that is some shard's Home.
type resident struct {
	name Name
	size uint32
	at   place
}

var errClosed = errors.New("the node's shards are closed")

// locations is the map. It has no write-ahead log: a crash takes it back to an
// earlier state, and the rest is read again from the ends of the volumes.
type locations struct {
	// use is held for reading by every access, and for writing to close.
	use sync.RWMutex
	db  *pebble.DB
	// unsaved says that something was written since the last save began.
	unsaved atomic.Bool
	// condemn has the next start build the map again.
	condemn func(error)
}

// openLocations opens the map in dir. It starts an empty one in place of one
// that is damaged, or describes another lineage. It tells damaged of damage that shows later.
func openLocations(fs vfs.FS, dir string, lineage uint64, damaged func(error), log *slog.Logger) (*locations, error) {
	m, identity := new(locations), key(mapVersion, lineage)
	condemned := fs.PathJoin(dir, "corrupt")
	var inUse atomic.Bool
	m.condemn = func(err error) {
		if inUse.CompareAndSwap(true, false) {
			_ = fs.MkdirAll(condemned, 0o700) // Otherwise the next start meets the fault again.
			damaged(fmt.Errorf("%w: %w", ErrMapDamaged, err))
		}
	}
	defer inUse.Store(true)
	paced := backoff.Wrap(fs, func(err error) { log.Error("can't save the map of the shards yet", "error", err) })
	options := &pebble.Options{
		FS: vfsutil.GuardReads(paced, m.condemn), DisableWAL: true, CacheSize: 32 << 20, MemTableSize: 4 << 20, Logger: pebbleLog{log},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		EventListener:      &pebble.EventListener{BackgroundError: paced.Failed, DataCorruption: func(info pebble.DataCorruptionInfo) { m.condemn(info.Details) }},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if _, err := fs.Stat(condemned); err != nil {
		if m.db, err = pebble.Open(dir, options.Clone()); err == nil {
			var found []byte
			if found, err = get(m.db, key(keyLineage)); string(found) == string(identity) {
				return m, nil
			}
			_ = m.db.Close() // It is of no use as it is.
		}
		// Any other error of the system says nothing of the map, and building that again takes hours.
		if errno := syscall.Errno(0); errors.As(err, &errno) && !errors.Is(err, os.ErrNotExist) && !vfsutil.IsDiskFault(err) {
			return nil, fmt.Errorf("open the map of the shards: %w", err)
		}
	}
	err := fs.RemoveAll(dir)
	if err == nil {
		m.db, err = pebble.Open(dir, options)
	}
	if err != nil {
		return nil, fmt.Errorf("open the map of the shards: %w", err)
	}
	return m, m.db.Set(key(keyLineage), identity, pebble.NoSync)
}

// with runs f unless the map is closed. f must not call it again.
func (m *locations) with(f func(db *pebble.DB) error) error {
	m.use.RLock()
	defer m.use.RUnlock()
	if m.db == nil {
		return errClosed
	}
	return f(m.db)
}

func (m *locations) close() error {
	m.use.Lock()
	defer m.use.Unlock()
	db := m.db
	m.db = nil
	if db == nil {
		return nil
	}
	return db.Close()
}

// save returns once all that has been written would survive a power cut.
func (m *locations) save(ctx context.Context) error {
	var saved <-chan struct{}
	m.unsaved.Store(false)
	if err := m.with(func(db *pebble.DB) (err error) { saved, err = db.AsyncFlush(); return err }); err != nil {
		return err
	}
	select {
	case <-saved:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func get(r pebble.Reader, k []byte) ([]byte, error) {
	value, closer, err := r.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte(nil), value...), closer.Close()
}

func entryIn(r pebble.Reader, n Name) (e *entry, err error) {
	value, err := get(r, nameKey(n))
	if value == nil {
		return nil, err
	}
	return e, kv.Unmarshal(value, &e)
}

// find returns a shard's entry, or nil if there is none.
func (m *locations) find(n Name) (e *entry, err error) {
	err = m.with(func(db *pebble.DB) error { e, err = entryIn(db, n); return err })
	return e, err
}

// scan calls each for the keys from lo up to hi, until it returns false.
func (m *locations) scan(lo, hi []byte, each func(k, value []byte) bool) error {
	return m.with(func(db *pebble.DB) error {
		it, err := db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		if err != nil {
			return err
		}
		for ok := it.First(); ok && each(it.Key(), it.Value()); {
			ok = it.Next()
		}
		return it.Close()
	})
}

// inBucket calls each with the encoded entries of one bucket's shards, until it fails.
func (m *locations) inBucket(bucket int, each func(n Name, encoded []byte) error) error {
	const width = 256 / Buckets
	var failure error
	first := byte(bucket * width)
	err := m.scan([]byte{keyName, first}, kv.PrefixEnd([]byte{keyName, first + width - 1}), func(k, value []byte) bool {
		failure = each(nameAt(k[1:]), value)
		return failure == nil
	})
	return errors.Join(err, failure)
}

// glanceAt reads from an encoded entry what an inventory needs.
func glanceAt(encoded []byte) (size uint32, home place, dropped bool, err error) {
	c := cursor.New(encoded)
	c.Fields(7)
	size = c.Uint32()
	c.Skip() // Label
	c.Skip() // Metadata
	c.Fields(2)
	home = place{Volume: c.Uint64(), Offset: c.Int64()}
	c.Skip() // Copy
	c.Skip() // Excerpts
	dropped = c.Int64() != 0
	return size, home, dropped, c.Err()
}

// residents returns the live records of a volume, in order.
func (m *locations) residents(volume uint64) ([]resident, error) {
	return m.firstResidents(volume, math.MaxInt)
}

func (m *locations) firstResidents(volume uint64, limit int) ([]resident, error) {
	return m.residentsIn(volume, span{0, math.MaxInt64}, limit)
}

// residentsIn returns the first live records that begin within part of a volume.
func (m *locations) residentsIn(volume uint64, part span, limit int) (found []resident, err error) {
	prefix := key(keyPlace, volume)
	err = m.scan(key(keyPlace, volume, uint64(part.from)), key(keyPlace, volume, uint64(part.to)), func(k, value []byte) bool {
		at := place{Volume: volume, Offset: int64(binary.BigEndian.Uint64(k[len(prefix):]))}
		found = append(found, resident{nameAt(value), binary.LittleEndian.Uint32(value[nameSize:]), at})
		return len(found) < limit
	})
	return found, err
}

// pebbleLog passes on Pebble's errors, and none of its chatter.
type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.log.Error("map of the shards", "error", fmt.Sprintf(format, args...))
}

func (pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
