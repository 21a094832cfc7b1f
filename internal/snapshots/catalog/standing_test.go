package catalog_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

func TestASiteNoticesOtherMachinesThatRunUnderItsName(t *testing.T) {
	s := newStory(0, manualHost)
	s.coldStart(s.a)
	s.rollBack(s.a, 1)
	s.talk(s.sites...)
	if ledger.HasTwin(s.a.disk) {
		t.Fatal("the site takes its own past for a twin")
	}
	twin, have := s.a.disk.Clone(), ledger.Vector(s.a.disk)
	s.a.OpenLog(twin, [16]byte{1, 2, 3})
	batch, _ := ledger.Missing(twin, ledger.Peer{Log: ledger.Now(s.a.disk).Log, Confirmed: have, Expected: have})
	s.apply(s.a, func(tx kv.Tx) {
		if err := s.a.Receive(tx, batch); err != nil || !ledger.HasTwin(tx) {
			t.Errorf("the twin went unnoticed: %v", err)
		}
	})
}
