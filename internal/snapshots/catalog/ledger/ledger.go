// Package ledger stores the signed logs of all sites, and says which records another site lacks.
// It does not look at what a record says.
//
//   - A log has one author, and each record carries the hash of the one before. A fork is refused.
//   - A site that holds a record holds all that its author held, unless a checkpoint has dropped it.
//     So the order of arrival is a causal order, and records are sent on in that order.
//   - The last record of a log is never dropped.
//   - A record is stored and applied in one transaction. So only package catalog calls [Store], and others use an [Appender].
package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Appender writes to this site's log. A *catalog.Catalog is one.
type Appender interface {
	// Append signs a record, stores it and applies it.
	Append(tx kv.Tx, body record.Body)
}

// Stamp orders statements that contradict each other: the highest wins.
type Stamp struct {
	_     struct{} `cbor:",toarray"`
	Clock uint64
	At    record.Dot
}

// StampOf returns a record's stamp.
func StampOf(r *record.Record) Stamp { return Stamp{Clock: r.Clock, At: r.At} }

// Beats reports whether s is the higher.
func (s Stamp) Beats(other Stamp) bool {
	return s.Clock > other.Clock || s.Clock == other.Clock && s.At.Log > other.At.Log
}

// Head is the last record held of a log. That record is never dropped.
type Head struct {
	_    struct{} `cbor:",toarray"`
	Site string
	Seq  uint64
	Hash record.Hash
	// Arrival is State.Arrived as of that record.
	Arrival uint64
	// Closed is set once a newer log of the same site has seen this one.
	Closed bool
}

// HeadOf returns zero for a log of which this site holds nothing.
func HeadOf(r kv.Reader, log record.Log) Head {
	head, _ := kv.Load[Head](r, table.Heads.Key().Log(log))
	return head
}

// Heads returns the head of each log that this site holds. There is one for every election, so everyday work does without it.
func Heads(r kv.Reader) map[record.Log]Head { return maps.Collect(allHeads(r)) }

func allHeads(r kv.Reader) iter.Seq2[record.Log, Head] {
	return func(yield func(record.Log, Head) bool) {
		for k, v := range table.Heads.Key().All(r) {
			if !yield(record.Log(table.LastNumber(k)), kv.Decode[Head](v)) {
				return
			}
		}
	}
}

// SortedLogs returns a vector's logs in order.
func SortedLogs(v record.Vector) []record.Log { return slices.Sorted(maps.Keys(v)) }

// Vector returns how much of each log this site holds.
func Vector(r kv.Reader) record.Vector { return ProgressSince(r, Cursor{}).Have }

// Version returns a number that grows whenever a record is stored. It means
// nothing to another site.
func Version(r kv.Reader) uint64 { return table.GlanceAt(r).Arrived }

// Short returns how many records this site must still get to hold all of a vector.
func Short(r kv.Reader, of record.Vector) (records uint64) {
	for log, seq := range of {
		records += seq - min(seq, HeadOf(r, log).Seq)
	}
	return records
}

// Holds reports whether this site holds so much of each log.
func Holds(r kv.Reader, of iter.Seq2[record.Log, uint64]) bool {
	for log, seq := range of {
		if HeadOf(r, log).Seq < seq {
			return false
		}
	}
	return true
}

// Authors returns the site of each log that this site holds.
func Authors(r kv.Reader) map[record.Log]string {
	authors := map[record.Log]string{}
	for log, head := range Heads(r) {
		authors[log] = head.Site
	}
	return authors
}

// HasTwin reports whether other machines have signed as this site while it ran.
// Only a later log of a site can have seen its present one, and it has opened none.
func HasTwin(r kv.Reader) bool { return HeadOf(r, table.LoadState(r).Log).Closed }

// splitRecord takes apart a value of table.Records.
func splitRecord(value []byte) (arrival uint64, signed record.Signed) {
	return binary.BigEndian.Uint64(value), value[8:]
}

// OrderAt is beyond every Order given before that time, since no mesh writes a record each microsecond.
func OrderAt(t time.Time) uint64 { return uint64(max(0, t.UnixMicro())) }

// IsCommit reports whether a record commits a snapshot. The site holds such a record while the life that it began lasts.
func IsCommit(r kv.Reader, at record.Dot) bool {
	value, stored := r.Get(table.Records.Key().Dot(at))
	if !stored {
		return false
	}
	_, signed := splitRecord(value)
	decoded, err := signed.Decode()
	return err == nil && decoded.Body.Commit != nil
}

// Arrival returns the Version at which this site stored a record, or zero if it does not hold it.
func Arrival(r kv.Reader, at record.Dot) uint64 {
	value, stored := r.Get(table.Records.Key().Dot(at))
	if !stored {
		return 0
	}
	arrival, _ := splitRecord(value)
	return arrival
}

// LogsOf returns a site's logs, first those that have grown last.
func LogsOf(r kv.Reader, site string) []record.Log {
	heads := Heads(r)
	maps.DeleteFunc(heads, func(_ record.Log, head Head) bool { return head.Site != site })
	return slices.SortedFunc(maps.Keys(heads), func(a, b record.Log) int { return cmp.Compare(heads[b].Arrival, heads[a].Arrival) })
}

// Superseded reports whether the site has been rebuilt on other machines than these.
func Superseded(r kv.Reader) bool {
	_, superseded := r.Get(table.SupersededRow.Key())
	return superseded
}

// Synced reports whether every member has acknowledged the site's log. Until then the site may have been rolled back.
func Synced(r kv.Reader) bool { return table.LoadState(r).Synced }
