package report

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// addClones finds out whether the dataset is cloned, and if so adds each machine's newest snapshot, and its newest of each current job.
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
	type jobOfMachine struct {
		record.Job
		record.Machine
	}
	shown, machines, jobs := map[jobOfMachine]bool{}, map[record.Machine]bool{}, map[record.Job]bool{}
	show := func(s *record.Snapshot) {
		shown[jobOfMachine{s.Job(), s.Machine}], machines[s.Machine] = true, true
	}
	for _, e := range c.snapshots {
		show(&e.Snapshot)
		jobs[e.Snapshot.Job()] = true
	}
	for _, e := range all {
		if s := &e.Snapshot; s.Machine != 0 && !shown[jobOfMachine{s.Job(), s.Machine}] && (jobs[s.Job()] || !machines[s.Machine]) {
			show(s)
			c.snapshots = append(c.snapshots, &e)
		}
	}
}
