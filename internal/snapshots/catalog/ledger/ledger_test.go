package ledger_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

func TestASiteNoticesOtherMachinesThatRunUnderItsName(t *testing.T) {
	a, b, c := catalogtest.Found(t)
	old := a.Disk.Clone()
	a.StartOn(a.Disk)
	a.StartOn(old)
	catalogtest.Talk(a, b, c)
	if ledger.HasTwin(a.Disk) {
		t.Fatal("the site takes its own past for a twin")
	}
	twin, have := a.Disk.Clone(), ledger.Vector(a.Disk)
	a.Log.Open(twin, [16]byte{1, 2, 3})
	batch, _ := ledger.Missing(twin, ledger.Peer{Log: ledger.Now(a.Disk).Log, Confirmed: have, Expected: have})
	if err := a.Log.Receive(a.Disk, batch); err != nil || !ledger.HasTwin(a.Disk) {
		t.Errorf("the twin went unnoticed: %v", err)
	}
}
