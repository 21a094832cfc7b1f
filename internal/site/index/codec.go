package index

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/fields"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// The database has one key for each copy of a chunk, and one for its state. The
// first byte is the version of this layout.
//
//	'1' | name 32 | pack number uvarint  →  place
//	'0'                                  →  state, in CBOR
//
//	place: frame offset | frame length | ordinal | plain size, each a uvarint
const (
	entryTag   = '1'
	stateKey   = "0"
	prefixSize = 1 + chunk.NameSize
)

var errMalformed = errors.New("malformed index data")

// Location is one copy of a chunk. It counts only if the pack table has the pack.
type Location struct {
	Pack packtable.Number
	pack.Place
}

func appendKey(buf []byte, name []byte) []byte { return append(append(buf, entryTag), name...) }

// partitionBounds returns the range of keys that partition p has.
func partitionBounds(p int) (lo, hi []byte) {
	if p == partition.Count-1 {
		return appendKey(nil, partition.Start(p)), []byte{entryTag + 1}
	}
	return appendKey(nil, partition.Start(p)), appendKey(nil, partition.Start(p+1))
}

func appendPlace(buf []byte, p pack.Place) []byte {
	for _, v := range [...]uint32{p.Frame.Offset, p.Frame.Length, p.Ordinal, p.Size} {
		buf = binary.AppendUvarint(buf, uint64(v))
	}
	return buf
}

func readPlace(r *fields.Reader) pack.Place {
	return pack.Place{Frame: pack.Range{Offset: r.Uvarint32(), Length: r.Uvarint32()}, Ordinal: r.Uvarint32(), Size: r.Uvarint32()}
}

// locationOf decodes an entry of the database.
func locationOf(key, value []byte) Location {
	number, _ := binary.Uvarint(key[prefixSize:])
	return Location{number, readPlace(&fields.Reader{Rest: value})}
}

// appendCopy adds an entry to a page of a partition.
//
//	name 32 | pack number uvarint | place
func appendCopy(buf, name []byte, at Location) []byte {
	return appendPlace(binary.AppendUvarint(append(buf, name...), at.Pack), at.Place)
}

func readCopy(r *fields.Reader) (name chunk.Name, at Location) {
	r.Fill(name[:])
	return name, Location{r.Uvarint(), readPlace(r)}
}

// entriesIn yields those entries of a parsed update that fall in the wanted partitions.
func entriesIn(entries []byte, want *partition.Set) iter.Seq2[*chunk.Name, pack.Place] {
	return func(yield func(*chunk.Name, pack.Place) bool) {
		for r := (&fields.Reader{Rest: entries}); r.More(); {
			name, place := (*chunk.Name)(r.Take(chunk.NameSize)), readPlace(r)
			if want.Has(partition.Of(name)) && !yield(name, place) {
				return
			}
		}
	}
}

// Update returns what a node that holds the given partitions must index of a
// pack. Sent ahead of the pack's commit, it saves that node reading the trailer.
//
//	pack ID 16 | partitions covered, a bit each | (name 32 | place) × entries
func Update(id pack.ID, entries []pack.Entry, held partition.Set) []byte {
	const usual = chunk.NameSize + 12
	buf := make([]byte, 0, len(id)+len(held)+(len(entries)*held.Len()/partition.Count*9/8+8)*usual)
	buf = append(append(buf, id[:]...), held[:]...)
	for i := range entries {
		if e := &entries[i]; held.Has(partition.Of(&e.Name)) {
			buf = appendPlace(append(buf, e.Name[:]...), e.Place)
		}
	}
	return buf
}

// update is a parsed Update.
type update struct {
	id      pack.ID
	covers  partition.Set
	entries []byte
}

func parseUpdate(buf []byte) (o update, err error) {
	r := &fields.Reader{Rest: buf}
	r.Fill(o.id[:])
	r.Fill(o.covers[:])
	for o.entries = r.Rest; r.More(); readPlace(r) {
		r.Take(chunk.NameSize)
	}
	if r.Bad {
		return update{}, errMalformed
	}
	return o, nil
}

// parseAnswer decodes the locations of count names. For each name an answer has
//
//	(pack number uvarint | place) × copies | 0
func parseAnswer(buf []byte, count int) ([][]Location, error) {
	r, found := &fields.Reader{Rest: buf}, make([][]Location, count)
	all := make([]Location, 0, max(len(buf)-count, 0)/8)
	for i := range found {
		first := len(all)
		for n := r.Uvarint(); n != 0; n = r.Uvarint() {
			all = append(all, Location{Pack: n, Place: readPlace(r)})
		}
		found[i] = all[first:len(all):len(all)]
	}
	if r.More() || r.Bad {
		return nil, errMalformed
	}
	return found, nil
}
