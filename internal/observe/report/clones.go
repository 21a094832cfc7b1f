package report

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// addClones finds out whether the dataset is cloned, and if so adds the newest snapshot of each machine.
// It reads the whole history, but only if the dataset has had more than one machine.
func (c *current) addClones(history catalog.History) {
	if !slices.ContainsFunc(c.snapshots, func(e *catalog.Entry) bool { return e.Snapshot.Followed != "" }) {
		return
	}
	var all []catalog.Entry
	for o := range history.Snapshots {
		if !o.Expired {
			all = append(all, history.Lookup(o.ID))
		}
	}
	if c.cloned = catalog.Cloned(all); !c.cloned {
		return
	}
	shown := map[record.Machine]bool{0: true}
	for _, e := range c.snapshots {
		shown[e.Snapshot.Machine] = true
	}
	for _, e := range all {
		if !shown[e.Snapshot.Machine] {
			shown[e.Snapshot.Machine], c.snapshots = true, append(c.snapshots, &e)
		}
	}
}
