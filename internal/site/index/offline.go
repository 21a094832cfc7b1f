package index

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// Offline builds the index of a node that is not running, for test/scale. It gathers each partition in a file, and sorts that once.
type Offline struct {
	dir     string
	state   state
	files   [partition.Count]*os.File
	buffers [partition.Count]*bufio.Writer
}

// NewOffline replaces the index in dir with an empty one.
func NewOffline(dir string, held partition.Set) (o *Offline, err error) {
	o = &Offline{dir: dir, state: state{Held: held}}
	err = errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
	for p := 0; p < partition.Count && err == nil; p++ {
		if held.Has(p) {
			o.files[p], err = os.Create(filepath.Join(dir, fmt.Sprintf("unsorted-%d", p)))
			o.buffers[p] = bufio.NewWriterSize(o.files[p], 128<<10)
		}
	}
	return o, err
}

// Add takes the Update of each pack, in the order of their numbers.
func (o *Offline) Add(number packtable.Number, encoded []byte) error {
	u, err := parseUpdate(encoded)
	if err != nil {
		return err
	}
	o.state.Cursor, o.state.Anchor = number, u.id
	for name, place := range entriesIn(u.entries, &o.state.Held) {
		w := o.buffers[partition.Of(name)]
		_, _ = w.Write(appendCopy(w.AvailableBuffer(), name[:], Location{number, place})) // Flush reports it.
	}
	return nil
}

// Finish writes the database.
func (o *Offline) Finish(ctx context.Context) error {
	log, corrupt := slog.New(slog.DiscardHandler), func(error) {}
	db, _, err := openDB(vfs.Default, o.dir, 0, log, corrupt)
	if err != nil {
		return err
	}
	options := optionsFor(vfs.Default, 0, log, corrupt)
	options.EnsureDefaults()
	var sorting errgroup.Group
	sorting.SetLimit(runtime.GOMAXPROCS(0))
	for p, file := range o.files {
		if file != nil {
			sorting.Go(func() error {
				if err := errors.Join(o.buffers[p].Flush(), file.Close()); err != nil {
					return err
				}
				return ingest(ctx, db, options, file.Name())
			})
		}
	}
	return errors.Join(sorting.Wait(), db.Set([]byte(stateKey), kv.Encode(o.state), pebble.NoSync), db.Flush(), db.Close())
}

// ingest moves a file of entries into the lowest level of db.
func ingest(ctx context.Context, db *pebble.DB, options *pebble.Options, path string) error {
	entries, err := os.ReadFile(path)
	if err = errors.Join(err, os.Remove(path)); err != nil {
		return err
	}
	var key, value []byte
	for offsets := range slices.Chunk(inOrder(entries), 1<<20) {
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(len(options.Levels)-1, db.TableFormat()))
		for _, e := range offsets {
			name, at := readCopy(&fields.Reader{Rest: entries[e.offset:]})
			key, value = binary.AppendUvarint(appendKey(key[:0], name[:]), at.Pack), appendPlace(value[:0], at.Place)
			err = cmp.Or(err, table.Set(key, value))
		}
		if err = errors.Join(err, table.Close()); err == nil {
			err = db.Ingest(ctx, []string{path})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sortKey is the start of an entry's name, and where the entry is.
type sortKey struct {
	start  uint64
	offset int
}

// inOrder sorts entries as the database does. An entry begins with its key, and no key begins another.
func inOrder(entries []byte) (keys []sortKey) {
	for r := (&fields.Reader{Rest: entries}); r.More(); readCopy(r) {
		keys = append(keys, sortKey{binary.BigEndian.Uint64(r.Rest), len(entries) - len(r.Rest)})
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.start != b.start {
			return cmp.Compare(a.start, b.start)
		}
		return bytes.Compare(entries[a.offset:], entries[b.offset:])
	})
	return keys
}
