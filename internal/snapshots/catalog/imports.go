package catalog

import (
	"bytes"
	"iter"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Imported snapshots have an Order of zero, so in the index of a dataset they
// come before all others. Among themselves they are in order of date.

// follows reports whether s may succeed old. It is a strict order, so no chain of successors closes.
func (s *stored) follows(old *stored) bool {
	if s.snapshot.Imported && old.snapshot.Imported {
		return bytes.Compare(place(table.DatasetIndex, &s.snapshot, s.id), place(table.DatasetIndex, &old.snapshot, old.id)) > 0
	}
	return s.snapshot.Order > old.snapshot.Order
}

// Imports yields a dataset's imported snapshots in any state, newest first.
func (sn *Snapshots) Imports(r kv.Reader, name DatasetName) iter.Seq[Entry] {
	imports := table.DatasetIndex.Key().Name(name.Host).Name(name.Dataset).Number(0)
	return sn.entries(r, r.ScanBack(imports, kv.PrefixEnd(imports)), selection{}.pick)
}

// NewestImport returns a dataset's newest visible imported snapshot.
func (sn *Snapshots) NewestImport(r kv.Reader, name DatasetName) (Entry, bool) {
	for e := range sn.Imports(r, name) {
		if e.Visible() {
			return e, true
		}
	}
	return Entry{}, false
}
