package offline

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/scratch"
)

// The first byte of a key says what follows, and what the value is.
const (
	keyChunk    = 'c' // the start of a chunk's name: its places, back to back
	keyPack     = 'n' // a pack's number: its medium's number, and then its reference
	keyPatch    = 'p' // the place of a patch whose name is not known yet: nothing
	keyShards   = 's' // a pack's ID and code: its shards, back to back
	keyUnlisted = 'u' // the same again, for a pack whose trailer is lost

	// nameBytes of a name are enough to find a chunk, which its reader hashes.
	nameBytes = 16
	// numberedLately is how many packs keep their number while they are being entered.
	numberedLately = 4096
)

// index says where chunks are. It is safe for concurrent use.
type index struct {
	*scratch.DB

	mu      sync.Mutex
	last    uint64
	numbers recent.Map[string, uint64]
}

// place is where one copy of a chunk is.
type place struct {
	pack    uint64
	frame   pack.Range
	ordinal uint32
}

func (p place) appendTo(buf []byte) []byte {
	for _, n := range []uint64{p.pack, uint64(p.frame.Offset), uint64(p.frame.Length), uint64(p.ordinal)} {
		buf = binary.AppendUvarint(buf, n)
	}
	return buf
}

func parsePlaces(buf []byte) (places []place) {
	for r := (fields.Reader{Rest: buf}); r.More(); {
		places = append(places, place{r.Uvarint(), pack.Range{Offset: r.Uvarint32(), Length: r.Uvarint32()}, r.Uvarint32()})
	}
	return places
}

func openIndex(dir string) (*index, error) {
	db, err := scratch.Open(dir)
	if err != nil {
		return nil, err
	}
	return &index{DB: db, numbers: recent.Map[string, uint64]{Limit: numberedLately}}, nil
}

func chunkKey(name chunk.Name) []byte { return append([]byte{keyChunk}, name[:nameBytes]...) }
func packKey(number uint64) []byte    { return binary.BigEndian.AppendUint64([]byte{keyPack}, number) }

// number returns a short name for a pack. A pack may get several.
func (x *index) number(medium int, ref []byte) (uint64, error) {
	value := append(binary.AppendUvarint(nil, uint64(medium)), ref...)
	x.mu.Lock()
	defer x.mu.Unlock()
	if n, known := x.numbers.Get(string(value)); known {
		return n, nil
	}
	x.last++
	x.numbers.Put(string(value), x.last, 1)
	return x.last, x.Set(packKey(x.last), value, pebble.NoSync)
}

// pack is the inverse of number.
func (x *index) pack(number uint64) (medium int, ref []byte, err error) {
	value, err := x.value(packKey(number))
	r := fields.Reader{Rest: value}
	medium = int(r.Uvarint())
	return medium, r.Rest, err
}

func (x *index) add(number uint64, entries []pack.Entry) error {
	batch := x.NewBatch()
	defer batch.Close()
	var value []byte
	for _, e := range entries {
		value = place{number, e.Frame, e.Ordinal}.appendTo(value[:0])
		if err := batch.Merge(chunkKey(e.Name), value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func (x *index) places(name chunk.Name) ([]place, error) {
	value, err := x.value(chunkKey(name))
	return parsePlaces(value), err
}

// value is empty for a key that is not there.
func (x *index) value(key []byte) ([]byte, error) {
	value, lent, err := x.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.Clone(value), lent.Close()
}

// each visits the keys of one kind, and their values. Both are the visitor's to keep.
func (x *index) each(kind byte, visit func(key, value []byte) error) error {
	// An iterator keeps the files that it began with, so one that lasted would double the index.
	const atOnce = 4096
	for from := []byte{kind}; from != nil; {
		rows, err := x.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{kind + 1}})
		if err != nil {
			return err
		}
		more := rows.First()
		for n := 0; more && err == nil && n < atOnce; n++ {
			err = visit(slices.Clone(rows.Key()), slices.Clone(rows.Value()))
			more = rows.Next()
		}
		if from = nil; more {
			from = slices.Clone(rows.Key())
		}
		if err := errors.Join(err, rows.Close()); err != nil {
			return err
		}
	}
	return nil
}
