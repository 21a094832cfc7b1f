package catalog_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// machines returns a set of site a. All sets have the same addresses, as when DNS names have moved.
func machineSet(installation int64, lineage, epoch uint64) machines.Set {
	return machines.Set{Boot: machines.Boot{Lineage: lineage, Epoch: epoch}, Installation: installation, Nodes: []string{"n1", "n2", "n3"}}
}

// succeed records all that a leader of the machines would, and reports whether they are then the site.
func (s *story) succeed(tx kv.Tx, m machines.Set) bool {
	for range 10 {
		next := machines.Next(s.a.Site, tx, m)
		if next == nil {
			return !ledger.Superseded(tx)
		}
		s.a.Succeed(tx, next, 1)
	}
	s.violate("the machines %+v never stop writing", m)
	return false
}

// hear gives other machines of site a all the records that site b has.
func (s *story) hear(tx kv.Tx) {
	for {
		have := ledger.Vector(tx)
		batch, _ := ledger.Missing(s.b.disk, ledger.Peer{Log: ledger.Now(tx).Log, Confirmed: have, Expected: have})
		if batch.Steps == nil {
			return
		}
		if err := s.a.Receive(tx, batch); err != nil {
			s.violate("%v", err)
		}
	}
}

// runOn has the story's own site a run on those machines, and tell the others.
func (s *story) runOn(m machines.Set) {
	s.talk(s.sites...)
	s.apply(s.a, func(tx kv.Tx) { s.succeed(tx, m) })
	s.talk(s.sites...)
}

func TestWhichMachinesAreTheSite(t *testing.T) {
	for name, c := range map[string]struct {
		// The first machines are cut off, the second start empty, and the first come back as returning.
		first, second, returning machines.Set
		secondIs, returningIs    bool
	}{
		"rebuilt, and the old ones kept running":    {machineSet(0, 1, 1), machineSet(7, 2, 1), machineSet(0, 1, 1), true, false},
		"rebuilt, and the old ones restart":         {machineSet(0, 1, 1), machineSet(7, 2, 1), machineSet(0, 1, 2), true, false},
		"rebuilt on some of the old disks":          {machineSet(0, 1, 1), machineSet(7, 1, 2), machineSet(0, 1, 3), true, false},
		"rebuilt, and a new node joins the old":     {machineSet(0, 1, 1), machineSet(7, 2, 1), machineSet(7, 1, 2), true, true},
		"rebuilt again on the old ones":             {machineSet(0, 1, 1), machineSet(7, 2, 1), machineSet(8, 1, 2), true, true},
		"the same folders, and the old ones run on": {machineSet(7, 1, 1), machineSet(7, 2, 1), machineSet(7, 1, 1), true, false},
		"the first folders, and the old run on":     {machineSet(0, 1, 1), machineSet(0, 2, 1), machineSet(0, 1, 1), true, false},
		"the data folders were only not mounted":    {machineSet(7, 1, 1), machineSet(7, 2, 1), machineSet(7, 1, 2), true, true},
		"old machines are emptied":                  {machineSet(7, 1, 1), machineSet(0, 2, 1), machineSet(7, 1, 1), false, true},
		"the nodes with new folders are down":       {machineSet(7, 1, 1), machineSet(0, 2, 1), machineSet(0, 1, 2), false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(0, manualHost)
			s.runOn(c.first)
			old := s.a.disk.Clone()
			s.rollBack(s.a, 0)
			s.apply(s.a, func(tx kv.Tx) { s.succeed(tx, c.second) }) // before any contact
			s.runOn(c.second)
			if is := !ledger.Superseded(s.a.disk); is != c.secondIs {
				t.Errorf("the second machines are the site: %v", is)
			}
			s.hear(old)
			if is := s.succeed(old, c.returning); is != c.returningIs {
				t.Errorf("the returning machines are the site: %v", is)
			}
			c.returning.Epoch++
			if is := s.succeed(old, c.returning); is != c.returningIs {
				t.Errorf("after a restart, they are the site: %v", is)
			}
			c.returning.Installation = 9
			if !s.succeed(old, c.returning) {
				t.Error("a further rebuild does not make them the site")
			}
		})
	}
}

func TestARebuildThatAnEarlierReleaseRecordedStands(t *testing.T) {
	s := newStory(0, manualHost)
	s.set(s.a, "machines/rebuilt", "a/00000000000000000007", "n1 n2 n3")
	if s.succeed(s.a.disk.Clone(), machineSet(0, 1, 1)) || !s.succeed(s.a.disk.Clone(), machineSet(7, 2, 1)) {
		t.Error("the machines of the rebuild must be the site, and no others")
	}
}

func TestACatalogRemembersOnlyTheLineagesOfItsHistory(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		s := newStory(0, manualHost)
		if upgraded {
			s.set(s.a, members.NodesTopic, "a", "n1 n2 n3")
		}
		s.runOn(machineSet(0, 2, 1))
		s.rollBack(s.a, 0)
		s.runOn(machineSet(0, 3, 1))
		if before, own := machines.Remembers(s.a.Site, s.a.disk, 1), machines.Remembers(s.a.Site, s.a.disk, 2); before != upgraded || !own {
			t.Errorf("upgraded: %v; it remembers a lineage that it never recorded: %v, and one that it did: %v", upgraded, before, own)
		}
	}
}
