package table

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Key builds a key of the table, part by part.
type Key []byte

// Key begins a key of the table.
func (t Table) Key() Key { return append(make(Key, 0, 96), 'c', byte(t)) }

// Rekey returns the key of this table that has the same parts as another table's.
func (t Table) Rekey(k []byte) Key { return append(t.Key(), k[2:]...) }

// Number appends a number.
func (k Key) Number(n uint64) Key { return binary.BigEndian.AppendUint64(k, n) }

// Log appends a log.
func (k Key) Log(log record.Log) Key { return k.Number(uint64(log)) }

// Dot appends a position in a log.
func (k Key) Dot(d record.Dot) Key { return k.Log(d.Log).Number(d.Seq) }

// ID appends a snapshot's ID.
func (k Key) ID(id record.ID) Key { return append(k, id[:]...) }

// Name appends a name, which must have no zero byte.
func (k Key) Name(s string) Key { return append(append(k, s...), 0) }

// Date appends an instant, such that keys sort as instants do.
func (k Key) Date(t time.Time) Key {
	return k.Number(uint64(t.Unix()) ^ 1<<63).Number(uint64(t.Nanosecond()))
}

// After returns the first key that sorts after k.
func After(k []byte) Key { return append(bytes.Clone(k), 0) }

// All yields the rows whose keys start with k.
func (k Key) All(r kv.Reader) iter.Seq2[[]byte, []byte] { return kv.Prefix(r, k) }

// AllAfter yields those of the rows that sort after position.
func (k Key) AllAfter(r kv.Reader, position []byte) iter.Seq2[[]byte, []byte] {
	start, end := []byte(k), kv.PrefixEnd(k)
	if resume := After(position); bytes.Compare(resume, end) > 0 {
		start = end
	} else if bytes.Compare(resume, start) > 0 {
		start = resume
	}
	return r.Scan(start, end)
}

// Row is a key and its value.
type Row struct{ Key, Value []byte }

// Equal compares the keys and the values.
func (r Row) Equal(other Row) bool {
	return bytes.Equal(r.Key, other.Key) && bytes.Equal(r.Value, other.Value)
}

// Take returns the first n rows, or all if n is negative.
func Take(rows iter.Seq2[[]byte, []byte], n int) []Row {
	var taken []Row
	for k, v := range rows {
		taken = append(taken, Row{k, v})
		if len(taken) == n {
			break
		}
	}
	return taken
}

// LastNumber returns the number in which a key ends.
func LastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// LastID returns the ID in which a key ends.
func LastID(k []byte) record.ID { return record.ID(k[len(k)-len(record.ID{}):]) }

// LastDot returns the dot in which a key ends.
func LastDot(k []byte) record.Dot {
	return record.Dot{Log: record.Log(LastNumber(k[:len(k)-8])), Seq: LastNumber(k)}
}
