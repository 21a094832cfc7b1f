package catalog_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
)

// judgeTallies compares one site's tallies with a scan. For the first steps the sites keep
// none, like those of an earlier release, and they then make them while the work goes on.
func (w *world) judgeTallies(step int) {
	const every = 5
	if step < steps/6 || step%every != 0 {
		return
	}
	s := w.sites[step/every%len(w.sites)]
	if !s.Tallies.Tallied(s.disk) {
		s.Tallies.Extend(s.disk)
	}
	if err := catalogtest.CheckTallies(s.Catalog, s.disk); err != nil {
		w.violate("%v", err)
	}
	switch {
	case !s.Tallies.Tallied(s.disk):
		w.reached["tallies half made"]++
	case !s.ExactTallies(s.disk):
		w.reached["tallies that a rollback divides"]++
	case slices.ContainsFunc(slices.Collect(s.Tallies.Unlisted(s.disk)), func(t catalog.Tally) bool { return len(t.Damaged) > 0 }):
		w.reached["tallies of damage"]++
	case s.Snapshots.Counts(s.disk).Trashed > 0:
		w.reached["tallies of trash"]++
	}
}

func TestTalliesTellApartWhatOldMachinesOffer(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	b.Tallies.Extend(b.Disk)
	commit := func() {
		if _, err := a.Listings.Commit(a.Disk, record.Snapshot{Host: "web", Dataset: "default", Key: record.NewKey(), Bytes: 7}); err != nil {
			t.Fatal(err)
		}
	}
	commit()
	old := &catalogtest.Site{Catalog: a.Catalog, Disk: a.Disk.Clone()}
	commit()
	catalogtest.Talk(a, b, c)
	a.Log.Succeed(old.Disk, &machines.Succession{StandDown: &machines.Former{Site: a.Site, Nodes: []string{"old"}}}, 1)
	a.Log.Open(old.Disk, [16]byte{1, 2, 3})
	for next := a.Log.Leftovers(old.Disk, catalog.Counted{"b": true}, nil); next != nil; next = a.Log.Leftovers(old.Disk, catalog.Counted{"b": true}, nil) {
		a.Log.Succeed(old.Disk, next, 2)
	}
	b.Hear(b.Disk, old)
	tallies := slices.Collect(b.Tallies.Unlisted(b.Disk))
	if !b.ExactTallies(b.Disk) || len(tallies) != 2 || len(tallies[0].Holders) == len(tallies[1].Holders) {
		t.Errorf("of two snapshots the old machines offer one, and the tallies are %+v", tallies)
	}
	if err := catalogtest.CheckTallies(b.Catalog, b.Disk); err != nil {
		t.Error(err)
	}
}
