package index

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/backoff"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// state says what the database holds. It is written in the same batch as the
// entries, and batches reach the disk in order, so after a crash it is older
// but still true.
type state struct {
	// Held is the partitions that are being kept up to date.
	Held partition.Set
	// Cursor is the last pack indexed, and Anchor that pack's ID, or zero.
	Cursor packtable.Number
	Anchor pack.ID
	// Filling is the part of Held that lacks the packs in (Filled, FillTo].
	Filling        partition.Set
	Filled, FillTo packtable.Number
	// Unread is the packs up to Cursor that were passed over, because their trailers were out of reach.
	Unread []packtable.Number `cbor:",omitempty"`
	// Purged is the table's count of dropped chunks as of the last purge.
	Purged uint64
	// assignments counts the changes to Held since the node started, and is not stored.
	assignments int
}

// Pebble charges its memtables to the cache, so that is made larger by them.
const memTables, memTableSize = 3, 32 << 20

func optionsFor(fs vfs.FS, cacheSize int64, log *slog.Logger, corrupt func(error)) *pebble.Options {
	byName := *pebble.DefaultComparer
	byName.Name = "meshvault.index.1"
	byName.Split = func(key []byte) int { return min(len(key), prefixSize) }
	paced := backoff.Wrap(fs, func(err error) { log.Error("can't write the index; lookups go on from memory", "error", err) })
	options := &pebble.Options{
		FS: vfsutil.GuardReads(paced, corrupt), Comparer: &byName, DisableWAL: true, CacheSize: cacheSize + memTables*memTableSize, Logger: pebbleLog{log},
		FormatMajorVersion: pebble.FormatTableFormatV6, MemTableSize: memTableSize, MemTableStopWritesThreshold: memTables,
		// Pebble counts each run twice towards its threshold. Few splits keep all of level 0's files open.
		L0CompactionThreshold: 2 * leastRuns, L0StopWritesThreshold: 2 * (busyFactor + 1) * mostRuns, LBaseMaxBytes: baseBytes, FlushSplitBytes: baseBytes / 8,
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { corrupt(info.Details) },
			BackgroundError: paced.Failed,
		},
	}
	options.Experimental.CompactionScheduler = onRequest{}
	options.TargetFileSizes[0] = 16 << 20
	// Each level inherits from the one before. Hashes don't compress. Only level 0,
	// whose size is bounded and whose tables overlap, has Bloom filters: once
	// filters outgrow the cache, each lookup reads a whole one.
	options.Levels[0] = pebble.LevelOptions{
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
		FilterPolicy: bloom.FilterPolicy(10),
	}
	options.Levels[1].FilterPolicy = pebble.NoFilterPolicy
	return options
}

// openDB opens the database. It has no write-ahead log: what a crash loses is
// read again from the packs. corrupt is called if a file fails its checksums, or is on a bad sector.
func openDB(fs vfs.FS, dir string, cacheSize int64, log *slog.Logger, corrupt func(error)) (*pebble.DB, state, error) {
	db, err := pebble.Open(dir, optionsFor(fs, cacheSize, log, corrupt))
	if err != nil {
		return nil, state{}, err
	}
	var s state
	value, closer, err := db.Get([]byte(stateKey))
	if err == nil {
		err = errors.Join(kv.Unmarshal(value, &s), closer.Close())
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, state{}, errors.Join(err, db.Close())
	}
	return db, s, nil
}

// insert adds the entries of an update that fall in the wanted partitions.
func insert(batch *pebble.Batch, number packtable.Number, entries []byte, want *partition.Set) {
	for name, place := range entriesIn(entries, want) {
		setEntry(batch, name, Location{number, place})
	}
}

// insertCopies adds the entries of a page.
func insertCopies(batch *pebble.Batch, entries []byte) error {
	for r := (&fields.Reader{Rest: entries}); r.More(); {
		name, at := readCopy(r)
		if r.Bad {
			return errMalformed
		}
		setEntry(batch, &name, at)
	}
	return nil
}

func setEntry(batch *pebble.Batch, name *chunk.Name, at Location) {
	var key [prefixSize + binary.MaxVarintLen64]byte
	var value [4 * binary.MaxVarintLen32]byte
	// A batch without an index fails only on being committed.
	_ = batch.Set(binary.AppendUvarint(appendKey(key[:0], name[:]), at.Pack), appendPlace(value[:0], at.Place), nil)
}

// search returns the answer for names, which lie back to back, and for how many it read db. newest are
// their copies that were pending a moment ago, and so may be in db as well.
// It stops when ctx ends, since the loser of a hedged lookup would only slow a busy site further.
func search(ctx context.Context, db *pebble.DB, known *digests, newest []pendingCopy, names []byte) (answer []byte, read int64, err error) {
	it, err := db.NewIter(nil)
	if err != nil {
		return nil, 0, err
	}
	answer, key := make([]byte, 0, len(names)/2), make([]byte, 0, prefixSize)
	var packs []packtable.Number
	add := func(at Location) {
		if at.Pack != 0 && !slices.Contains(packs, at.Pack) {
			packs = append(packs, at.Pack)
			answer = appendPlace(binary.AppendUvarint(answer, at.Pack), at.Place)
		}
	}
	for place := range len(names) / chunk.NameSize {
		name := (*chunk.Name)(names[place*chunk.NameSize:])
		packs = packs[:0]
		if only, sure := known[partition.Of(name)].recall(name); sure {
			add(only)
		} else {
			read++
			for ok := it.SeekPrefixGE(appendKey(key, name[:])); ok; ok = it.Next() {
				add(locationOf(it.Key(), it.Value()))
			}
			if it.Error() != nil || ctx.Err() != nil {
				break
			}
		}
		for ; len(newest) > 0 && newest[0].place == place; newest = newest[1:] {
			add(newest[0].Location)
		}
		answer = append(answer, 0)
	}
	return answer, read, errors.Join(it.Close(), ctx.Err())
}

// purgePartition deletes the entries of dead packs from one partition.
func purgePartition(db *pebble.DB, p int, dead func(packtable.Number) bool) error {
	lo, hi := partitionBounds(p)
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	batch := db.NewBatch()
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		if number, _ := binary.Uvarint(it.Key()[prefixSize:]); dead(number) {
			_ = batch.Delete(it.Key(), nil)
		}
		if batch.Len() > 1<<20 {
			err = batch.Commit(pebble.NoSync)
			batch.Reset()
		}
	}
	return errors.Join(err, it.Close(), batch.Commit(pebble.NoSync), batch.Close())
}

// pebbleLog passes on Pebble's errors, and none of its chatter.
type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.log.Error("index database", "error", fmt.Sprintf(format, args...))
}

func (pebbleLog) Fatalf(format string, args ...any) {
	panic("index database: " + fmt.Sprintf(format, args...))
}
