package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Neighbours yields the visible snapshots of e's dataset that come before it and after it, each nearest first.
func (sn *Snapshots) Neighbours(r kv.Reader, e *Entry) (older, newer iter.Seq[Entry]) {
	s := selection{e.Snapshot.Host, e.Snapshot.Dataset}
	before := r.ScanBack(s.prefix(table.DatasetIndex), place(table.DatasetIndex, &e.Snapshot, e.ID))
	older = sn.entries(r, before, func(k, visible []byte) (record.ID, bool) { return table.LastID(k), visible[0] == 1 })
	return older, sn.Visible(r, s.host, s.dataset, e.Cursor())
}
