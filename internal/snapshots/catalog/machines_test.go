package catalog_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
)

func TestOldMachinesAreNeededForTheirTrashUntilTheMembersHaveReleasedIt(t *testing.T) {
	s := newStory(0, manualHost)
	id := s.backUp(s.a, manualHost)
	s.forget(s.a, id)
	old := s.a.disk.Clone()
	s.a.Log.Succeed(old, &machines.Succession{StandDown: &machines.Former{Site: s.a.Site, Nodes: []string{"old"}}}, 1)
	s.a.Log.Open(old, [16]byte{1, 2, 3})
	inContact := map[string]bool{}
	for _, site := range s.sites {
		inContact[site.Site] = true
	}
	needed := func() bool {
		for next := s.a.Log.Leftovers(old, inContact, nil); next != nil; next = s.a.Log.Leftovers(old, inContact, nil) {
			s.a.Log.Succeed(old, next, 2)
		}
		return machines.StillNeeded(old)
	}
	if !needed() {
		t.Fatal("the old machines are dismissed with the only copy")
	}

	s.letGo(s.sites...)
	for {
		have := ledger.Vector(old)
		batch, _ := ledger.Missing(s.b.disk, ledger.Peer{Log: ledger.Now(old).Log, Confirmed: have, Expected: have})
		if batch.Steps == nil {
			break
		}
		if err := s.a.Log.Receive(old, batch); err != nil {
			t.Fatal(err)
		}
	}
	if e, _ := s.a.Snapshots.Lookup(old, id); !e.Listed() || needed() {
		t.Fatalf("the old machines, which never free anything, are needed: %v; they have %+v", needed(), e)
	}
}

func TestOldMachinesDoNotCountOnASilentSite(t *testing.T) {
	s := newStory(0, manualHost)
	id := s.backUp(s.a, manualHost)
	s.settle(func(*site) { s.fetch(s.b, 1) }, s.sites...)
	old := s.a.disk.Clone()
	self := machines.Former{Site: s.a.Site, Nodes: []string{"old"}}
	s.a.Log.Succeed(old, &machines.Succession{StandDown: &self}, 1)
	s.a.Log.Open(old, [16]byte{1, 2, 3})
	for _, step := range []struct {
		inContact       map[string]bool
		needed, offered bool
	}{
		{map[string]bool{s.b.Site: true, s.c.Site: true}, false, false},
		{nil, true, false},
		{map[string]bool{s.c.Site: true}, true, true},
		{map[string]bool{s.b.Site: true}, false, true},
	} {
		for next := s.a.Log.Leftovers(old, step.inContact, nil); next != nil; next = s.a.Log.Leftovers(old, step.inContact, nil) {
			s.a.Log.Succeed(old, next, 2)
		}
		if needed, offered := machines.StillNeeded(old), machines.Offers(old, self, id); needed != step.needed || offered != step.offered {
			t.Fatalf("needed: %v, offered: %v; want %+v", needed, offered, step)
		}
	}
}
