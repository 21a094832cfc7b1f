package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// History is one dataset's snapshots, of which none has been loaded yet.
type History struct {
	// Snapshots yields them in any state, newest first.
	Snapshots iter.Seq[Entry]
	Heads     []record.ID
	// Lookup loads a snapshot, and gives the zero Entry for one that is unknown.
	Lookup func(record.ID) Entry
}

// OfBucket reports whether the dataset has a bucket's seals or restore points, and so no backups.
func (n DatasetName) OfBucket() bool {
	_, ok := bucketOf(n)
	return ok
}

// Histories yields every dataset, in order of name. It costs less than a query for each.
func (c *Catalog) Histories(r kv.Reader) iter.Seq2[DatasetName, History] {
	return func(yield func(DatasetName, History) bool) {
		heads := map[DatasetName][]record.ID{}
		for k := range (selection{}).backwards(r, table.HeadIndex) {
			name := datasetOf(k)
			heads[name] = append(heads[name], table.LastID(k))
		}
		view := c.viewer(r)
		lookup := func(id record.ID) Entry {
			if s := load(r, id); s != nil {
				return view.entry(s)
			}
			return Entry{}
		}
		for name := range c.Datasets(r, DatasetName{}) {
			snapshots := func(yield func(Entry) bool) {
				for k := range (selection{name.Host, name.Dataset}).backwards(r, table.DatasetIndex) {
					if !yield(lookup(table.LastID(k))) {
						return
					}
				}
			}
			if !yield(name, History{Snapshots: snapshots, Heads: heads[name], Lookup: lookup}) {
				return
			}
		}
	}
}

// newestOf returns nil for a dataset that is wholly in the trash.
func newestOf(r kv.Reader, name DatasetName) *stored {
	for k := range (selection{name.Host, name.Dataset}).backwards(r, table.DatasetIndex) {
		if s := load(r, table.LastID(k)); !s.expired() {
			return s
		}
	}
	return nil
}
