package catalog

import (
	"bytes"
	"slices"
	"time"

	"meshvault/internal/format/record"
	"meshvault/internal/site/kv"
)

// Imported snapshots have an Order of zero, so in the index of a dataset they
// come before all others. Among themselves they are in order of date.

// date appends an instant, such that keys sort as instants do.
func (k key) date(t time.Time) key {
	return k.number(uint64(t.Unix()) ^ 1<<63).number(uint64(t.Nanosecond()))
}

// follows reports whether s may succeed old. It is a strict order, so no chain of successors closes.
func (s *stored) follows(old *stored) bool {
	if s.snapshot.Imported && old.snapshot.Imported {
		return bytes.Compare(place(datasetIndex, &s.snapshot, s.id), place(datasetIndex, &old.snapshot, old.id)) > 0
	}
	return s.snapshot.Order > old.snapshot.Order
}

// keptAfterImport returns the newest snapshot that its dataset keeps, if that follows s.
func keptAfterImport(r kv.Reader, s *stored) []record.ID {
	if newest := newestOf(r, DatasetName{s.snapshot.Host, s.snapshot.Dataset}); newest != nil && newest.follows(s) {
		return []record.ID{newest.id}
	}
	return nil
}

// NewestImports returns the visible imported snapshot with the latest date, of each dataset
// that has one. With Heads, they are the candidates for "latest". An empty host or dataset matches all.
func (c *Catalog) NewestImports(r kv.Reader, host, dataset string) (newest []Entry) {
	names := slices.Values([]DatasetName{{host, dataset}})
	if host == "" || dataset == "" {
		names = c.Datasets(r, DatasetName{Host: host})
	}
	view := c.viewer(r)
	for name := range names {
		if host != "" && name.Host != host {
			break
		}
		if dataset != "" && name.Dataset != dataset {
			continue
		}
		imports := datasetIndex.key().name(name.Host).name(name.Dataset).number(0)
		for k, visible := range r.ScanBack(imports, kv.PrefixEnd(imports)) {
			if visible[0] == 1 {
				newest = append(newest, view.entry(load(r, lastID(k))))
				break
			}
		}
	}
	return newest
}
