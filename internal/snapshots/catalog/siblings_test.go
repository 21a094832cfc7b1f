package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestOnlyBackupsThatWereMadeApartAreSiblings(t *testing.T) {
	known := map[record.ID]catalog.Entry{}
	made := func(site string, key record.Key, parents ...record.ID) *catalog.Entry {
		s := record.Snapshot{Origin: site, Key: key, Order: uint64(len(known) + 1), Parents: parents}
		known[s.ID()] = catalog.Entry{ID: s.ID(), Snapshot: s}
		return new(known[s.ID()])
	}
	base := made("a", record.NewKey())
	first := made("a", record.NewKey(), base.ID)
	for name, c := range map[string]struct {
		other *catalog.Entry
		want  bool
	}{
		"at another site":        {made("b", record.NewKey(), base.ID), true},
		"at the same site":       {made("a", record.NewKey(), base.ID), false},
		"the same backup again":  {made("b", first.Snapshot.Key, base.ID), false},
		"an unlinked grandchild": {made("b", record.NewKey(), made("b", record.NewKey(), first.ID).ID), false},
	} {
		lookup := func(id record.ID) catalog.Entry { return known[id] }
		if catalog.Apart(first, c.other, lookup) != c.want || catalog.Apart(c.other, first, lookup) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestAParentThatArrivedLateStillLeadsToTheGrandparentOnceItIsFreed(t *testing.T) {
	s := newStory(0, manualHost)
	commit := func(at *site, parent record.ID) (id record.ID) {
		snapshot := record.Snapshot{Host: manualHost, Dataset: "d", Parents: []record.ID{parent}, MadeBy: record.Job{1}, Key: record.NewKey()}
		var err error
		if s.apply(at, func(tx kv.Tx) { id, err = at.Listings.Commit(tx, snapshot) }); err != nil {
			t.Fatal(err)
		}
		return id
	}
	second := commit(s.a, s.id)
	aside := commit(s.c, s.id) // It gives the third a later place than the second.
	third := commit(s.c, second)
	s.talk(s.sites...)
	s.forget(s.a, second)
	s.forget(s.a, aside)
	s.letGo(s.sites...)
	for _, at := range s.sites {
		if e, _ := at.Snapshots.Lookup(at.disk, third); !slices.Equal(e.Ancestors, []record.ID{s.id}) || len(at.Snapshots.Heads(at.disk, manualHost, "d")) != 1 {
			t.Errorf("at %s the third builds on %v, and there are %d heads", at.Site, e.Ancestors, len(at.Snapshots.Heads(at.disk, manualHost, "d")))
		}
	}
}

func TestARebuiltSiteTakesNoUndeletedParentForAHead(t *testing.T) {
	s := newStory(0, manualHost)
	child := s.backUp(s.a, manualHost)
	fetch := func(at *site) { s.fetch(at, 1) }
	s.settle(fetch, s.sites...)
	s.forget(s.a, s.id)
	if err := s.revive(s.a, s.id, false); err != nil {
		t.Fatal(err)
	}
	for range 16 {
		s.forget(s.a, s.backUp(s.a, manualHost))
	}
	s.letGo(s.sites...)
	for slices.ContainsFunc(s.sites, func(at *site) bool { return at.Log.Untidy(at.disk) }) {
		s.settle(s.tidy, s.sites...)
	}
	s.rollBack(s.c, 0)
	s.settle(fetch, s.sites...)
	for _, at := range s.sites {
		parent, _ := at.Snapshots.Lookup(at.disk, s.id)
		if heads := at.Snapshots.Heads(at.disk, manualHost, ""); !parent.Listed() || parent.Head || len(heads) != 1 || heads[0].ID != child {
			t.Errorf("at %s the parent is listed: %t, and a head: %t, among %d", at.Site, parent.Listed(), parent.Head, len(heads))
		}
	}
}

func TestPreviousIsTheJobsLastSnapshotEvenIfThatIsForgotten(t *testing.T) {
	a, _, _, _ := lockers(t)
	draft := func(job byte, hour int) *record.Snapshot {
		return &record.Snapshot{Host: "web", Dataset: "d", Key: record.NewKey(), MadeBy: record.Job{job}, Time: atHour(hour)}
	}
	var ids []record.ID
	for _, s := range []*record.Snapshot{draft(1, 5), draft(1, 2), draft(2, 9)} { // The clock was set back.
		id, err := a.Listings.Commit(a.Disk, *s)
		if ids = append(ids, id); err != nil {
			t.Fatal(err)
		}
	}
	a.forgets(ids[1], true)
	if got := a.Snapshots.Previous(a.Disk, draft(1, 10)); !got.Equal(atHour(2)) {
		t.Errorf("it is of %s", got)
	}
	if got := a.Snapshots.Previous(a.Disk, draft(3, 10)); !got.IsZero() {
		t.Errorf("a new job's is of %s", got)
	}
}

func TestPreviousTellsOfSnapshotsThatHaveBeenFreed(t *testing.T) {
	for _, later := range []time.Duration{time.Minute, 26 * time.Hour} {
		a, b, c, _ := lockers(t)
		draft := func(after time.Duration) *record.Snapshot {
			return &record.Snapshot{Host: "web", Dataset: "d", Key: record.NewKey(), Time: atHour(0).Truncate(time.Hour).Add(after)}
		}
		kept, _ := a.Listings.Commit(a.Disk, *draft(0))
		freed, _ := a.Listings.Commit(a.Disk, *draft(later))
		a.forgets(freed, true)
		for _, l := range []locker{a, b, c} {
			converge(a, b, c)
			l.empties(freed)
		}
		converge(a, b, c)
		if _, known := a.Snapshots.Lookup(a.Disk, freed); known {
			t.Fatal("the snapshot is not freed")
		}
		next := draft(48 * time.Hour)
		if next.Previous = a.Snapshots.Previous(a.Disk, next); next.CameNextAfter(new(a.entry(kept).Snapshot)) {
			t.Errorf("a backup seems to follow the first at once, though one from %s after that has been freed", later)
		}
	}
}
