package machines_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// machineSet returns a set of site a. All sets have the same addresses, as when DNS names have moved.
func machineSet(installation int64, lineage, epoch uint64) machines.Set {
	return machines.Set{Boot: machines.Boot{Lineage: lineage, Epoch: epoch}, Installation: installation, Nodes: []string{"n1", "n2", "n3"}}
}

// succeed records all that a leader of the machines would, and reports whether they are then the site.
func succeed(t *testing.T, a *catalogtest.Site, tx kv.Tx, m machines.Set) bool {
	for range 10 {
		next := machines.Next(a.Site, tx, m)
		if next == nil {
			return !ledger.Superseded(tx)
		}
		a.Log.Succeed(tx, next, 1)
	}
	t.Fatalf("the machines %+v never stop writing", m)
	return false
}

// runOn has the first site run on those machines, and tell the others.
func runOn(t *testing.T, m machines.Set, sites ...*catalogtest.Site) {
	catalogtest.Talk(sites...)
	succeed(t, sites[0], sites[0].Disk, m)
	catalogtest.Talk(sites...)
}

func TestWhichMachinesAreTheSite(t *testing.T) {
	for name, story := range map[string]struct {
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
			a, b, c := catalogtest.Found(t)
			runOn(t, story.first, a, b, c)
			old := a.Disk.Clone()
			a.StartOn(kv.NewMemory())
			succeed(t, a, a.Disk, story.second) // before any contact
			runOn(t, story.second, a, b, c)
			if is := !ledger.Superseded(a.Disk); is != story.secondIs {
				t.Errorf("the second machines are the site: %v", is)
			}
			a.Hear(old, b)
			if is := succeed(t, a, old, story.returning); is != story.returningIs {
				t.Errorf("the returning machines are the site: %v", is)
			}
			story.returning.Epoch++
			if is := succeed(t, a, old, story.returning); is != story.returningIs {
				t.Errorf("after a restart, they are the site: %v", is)
			}
			story.returning.Installation = 9
			if !succeed(t, a, old, story.returning) {
				t.Error("a further rebuild does not make them the site")
			}
		})
	}
}

func TestARebuildThatAnEarlierReleaseRecordedStands(t *testing.T) {
	a, _, _ := catalogtest.Found(t)
	a.Set("machines/rebuilt", "a/00000000000000000007", "n1 n2 n3")
	if succeed(t, a, a.Disk.Clone(), machineSet(0, 1, 1)) || !succeed(t, a, a.Disk.Clone(), machineSet(7, 2, 1)) {
		t.Error("the machines of the rebuild must be the site, and no others")
	}
}

func TestACatalogRemembersOnlyTheLineagesOfItsHistory(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		a, b, c := catalogtest.Found(t)
		if upgraded {
			a.Set(members.NodesTopic, "a", "n1 n2 n3")
		}
		runOn(t, machineSet(0, 2, 1), a, b, c)
		a.StartOn(kv.NewMemory())
		runOn(t, machineSet(0, 3, 1), a, b, c)
		if before, own := machines.Remembers(a.Site, a.Disk, 1), machines.Remembers(a.Site, a.Disk, 2); before != upgraded || !own {
			t.Errorf("upgraded: %v; it remembers a lineage that it never recorded: %v, and one that it did: %v", upgraded, before, own)
		}
	}
}
