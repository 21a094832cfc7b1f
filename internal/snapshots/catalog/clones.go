package catalog

import "github.com/meshvault/meshvault/internal/format/record"

// Cloned is record.Cloned of a dataset's snapshots, which are given in any state, newest first.
func Cloned(entries []Entry) bool {
	return record.Cloned(func(yield func(*record.Snapshot) bool) {
		for i := range entries {
			if !entries[i].Expired() && !yield(&entries[i].Snapshot) {
				return
			}
		}
	})
}
