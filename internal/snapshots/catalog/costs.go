package catalog

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Cost is what a backup added to the site that took it. It is not part of the
// snapshot, which its host can read: it would tell what other hosts have stored.
type Cost struct {
	_        struct{}  `cbor:",toarray"`
	Time     time.Time `cbor:"-"`
	Snapshot record.ID `cbor:"-"`
	// Bytes were stored, and WireBytes offered to each other site.
	Bytes, WireBytes uint64
	// First means that the snapshot had no parent.
	First bool
}

// costKey sorts a host's snapshots by their dates.
func costKey(s *stored) table.Key {
	return table.Costs.Key().Name(s.snapshot.Host).Number(uint64(max(0, s.snapshot.Time.UnixMicro()))).ID(s.id)
}

// Costs yields the costs of a host's snapshots that have not been freed, newest
// first. It passes over those that added nothing, or whose site did not count.
func (c *Catalog) Costs(r kv.Reader, host string) iter.Seq[Cost] {
	return func(yield func(Cost) bool) {
		rows := table.Costs.Key().Name(host)
		for k, v := range r.ScanBack(rows, kv.PrefixEnd(rows)) {
			cost := kv.Decode[Cost](v)
			cost.Time = time.UnixMicro(int64(binary.BigEndian.Uint64(k[len(rows):])))
			cost.Snapshot = table.LastID(k)
			if !yield(cost) {
				return
			}
		}
	}
}

// Oldest returns the first snapshot of a dataset that has not been freed, and what it added.
func (c *Catalog) Oldest(r kv.Reader, name DatasetName) (snapshot record.Snapshot, cost Cost) {
	for k := range (selection{name.Host, name.Dataset}).prefix(table.DatasetIndex).All(r) {
		s := load(r, table.LastID(k))
		cost, _ = kv.Load[Cost](r, costKey(s))
		return s.snapshot, cost
	}
	return snapshot, cost
}
