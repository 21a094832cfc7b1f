package catalog_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestAVerdictReachesNewAndRebuiltSitesAfterACheckpoint(t *testing.T) {
	for _, undeleted := range []bool{false, true} {
		w := newWorld(1, 0, "a", "b", "c")
		a, want := w.sites[0], record.Verdict{Judged: true, Flaws: record.Rewritten, Keeps: []record.Kept{{ID: record.ID{1}}}, Renewed: [2][]byte{{1}, {2}}}
		var id record.ID
		err := w.try(func() {
			w.heal()
			w.begin(a, policyHost)
			id = w.commit(a)
			w.apply(a, func(tx kv.Tx) { a.Listings.Judge(tx, record.Judgement{ID: id, Verdict: want}) })
			if w.heal(); undeleted { // The checkpoint then drops its commit.
				w.forget(a, id)
				if err := w.revive(a, id, false); err != nil {
					t.Fatal(err)
				}
			}
			for range 50 {
				w.begin(a, manualHost)
				w.forget(a, w.commit(a))
			}
			if w.heal(); a.Snapshots.Counts(a.disk).Records > 50 {
				t.Fatal("no checkpoint has dropped the records")
			}
			w.rollBack(w.sites[1], 0)
			w.addSite("d")
			w.heal()
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range w.sites {
			if e, _ := s.Snapshots.Lookup(s.disk, id); !reflect.DeepEqual(e.Verdict, want) {
				t.Errorf("undeleted %t: site %s has the verdict %+v", undeleted, s.Site, e.Verdict)
			}
		}
	}
}

func TestManyLargeVerdictsReachAnotherSite(t *testing.T) {
	w := newWorld(1, 0, "a", "b")
	a, b, want := w.sites[0], w.sites[1], record.Verdict{Judged: true, Round: 100} // It replaces the world's own.
	for i := range byte(100) {
		want.Keeps = append(want.Keeps, record.Kept{ID: record.ID{i}, Excused: 99})
	}
	var id record.ID
	err := w.try(func() {
		w.heal()
		w.begin(a, policyHost)
		id = w.commit(a)
		a.SetBatch(1000)
		w.apply(a, func(tx kv.Tx) {
			a.Listings.Judge(tx, slices.Repeat([]record.Judgement{{ID: id, Verdict: want}}, 1000)...)
		})
		w.heal()
	})
	if e, _ := b.Snapshots.Lookup(b.disk, id); err != nil || !slices.Equal(e.Verdict.Keeps, want.Keeps) {
		t.Errorf("the other site keeps %d snapshots: %v", len(e.Verdict.Keeps), err)
	}
}

func TestAVerdictThatFollowsAnUndeleteReachesTheSitesThatHadFreedTheSnapshot(t *testing.T) {
	a, b, c, _ := lockers(t)
	id := a.commit("web")
	converge(a, b, c)
	c.Listings.List(c.Disk, id)
	converge(a, b, c)
	a.Listings.Judge(a.Disk, record.Judgement{ID: id, Verdict: record.Verdict{Judged: true, Flaws: record.Rewritten}})
	err := errors.Join(c.Lives.Undelete(c.Disk, id), a.Lives.Forget(a.Disk, id), a.Mesh.Retire(a.Log, a.Disk, "c"))
	if err != nil {
		t.Fatal(err)
	}
	converge(a, b)
	for _, l := range []locker{a, b} {
		l.Trash.Tick(l.Disk, time.Hour)
		l.Trash.Release(l.Disk, l.Trash.Due(l.Disk, 0), 0)
	}
	converge(a, b)
	if _, known := a.Snapshots.Lookup(a.Disk, id); known {
		t.Fatal("site a has not freed the snapshot")
	}
	converge(a, b, c)
	for _, l := range []locker{a, b, c} {
		if v := l.entry(id).Verdict; v.Flaws != record.Rewritten {
			t.Errorf("site %s has the verdict %+v", l.Catalog.Site, v)
		}
	}
}
