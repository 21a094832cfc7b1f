package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Cloned is record.Cloned of a dataset's snapshots, which are given in any state, newest first.
func Cloned(entries []Entry) bool {
	return record.Cloned(func(yield func(*record.Snapshot) bool) {
		for i := range entries {
			if !entries[i].Expired && !yield(&entries[i].Snapshot) {
				return
			}
		}
	})
}

// Cloned reports whether each machine of a dataset has a history of its own. It reads the whole dataset.
func (sn *Snapshots) Cloned(r kv.Reader, name DatasetName) bool {
	return Cloned(sn.newestFirst(r, name, nil))
}
