package catalog_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func changePolicy(t *testing.T, at *site) {
	if err := settings.Assign(at.Log, at.disk, settings.Assignment{Topic: "policy", Name: "p", Value: []byte{1}, Try: settings.Try{Key: record.NewKey()}, Retains: true}); err != nil {
		t.Fatal(err)
	}
}

func expireFor(at *site, id, successor record.ID) {
	at.Lives.DisplaceKnowing(at.disk, ledger.Vector(at.disk), []catalog.Displacement{{ID: id, Successor: successor}})
}

func endByAge(at *site, id record.ID) {
	at.Lives.EndKnowing(at.disk, ledger.Vector(at.disk), []record.ID{id})
}

func TestAnExpiryIsInDoubtOnlyIfItAndAChangeWereMadeApart(t *testing.T) {
	for name, c := range map[string]struct {
		// tell has site a expire the snapshot.
		tell    func(t *testing.T, s *story, next record.ID)
		doubted bool
	}{
		"a policy is changed apart": {func(t *testing.T, s *story, next record.ID) { changePolicy(t, s.b); expireFor(s.a, s.id, next) }, true},
		"the successor is forgotten apart": {func(_ *testing.T, s *story, next record.ID) {
			s.forget(s.b, next)
			expireFor(s.a, s.id, next)
		}, true},
		"a policy is changed before": {func(t *testing.T, s *story, next record.ID) {
			changePolicy(t, s.b)
			s.talk(s.a, s.b)
			expireFor(s.a, s.id, next)
		}, false},
		"both are done afterwards": {func(t *testing.T, s *story, next record.ID) {
			expireFor(s.a, s.id, next)
			s.talk(s.a, s.b)
			changePolicy(t, s.b)
			s.forget(s.b, next)
		}, false},
		"a limit ends it, and a policy is changed apart": {func(t *testing.T, s *story, _ record.ID) { changePolicy(t, s.b); endByAge(s.a, s.id) }, true},
		"a limit ends it at two sites": {func(t *testing.T, s *story, _ record.ID) {
			changePolicy(t, s.b)
			endByAge(s.b, s.id)
			endByAge(s.a, s.id)
		}, true},
		"a limit ends it, and it is forgotten as well": {func(t *testing.T, s *story, _ record.ID) {
			changePolicy(t, s.b)
			endByAge(s.a, s.id)
			s.forget(s.c, s.id)
		}, false},
		"it is forgotten as well": {func(t *testing.T, s *story, next record.ID) {
			changePolicy(t, s.b)
			expireFor(s.a, s.id, next)
			s.forget(s.c, s.id)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(0, policyHost)
			c.tell(t, s, s.spread(s.a))
			s.talk(s.sites...)
			for _, at := range s.sites {
				if got := at.Retrials.InDoubt(at.disk, s.id); got != c.doubted {
					t.Errorf("at %s it is in doubt: %t", at.Site, got)
				}
			}
		})
	}
}

func TestAnExpiryIsReleasedOnlyOnceJudgedByEveryChangeThatWasHeard(t *testing.T) {
	s := newStory(0, policyHost)
	expireFor(s.a, s.id, s.spread(s.a))
	for _, other := range []*site{s.b, s.c} {
		changePolicy(t, other)
	}
	s.talk(s.a, s.b)
	early := ledger.Version(s.a.disk)
	s.talk(s.a, s.c)
	s.a.Trash.Tick(s.a.disk, time.Hour)
	for due, version := range []uint64{early, ledger.Version(s.a.disk)} {
		if err := s.a.Retrials.Resolve(s.a.disk, catalog.Retrial{Version: version, Upheld: []record.ID{s.id}}); err != nil {
			t.Fatal(err)
		}
		if got := s.a.Trash.Due(s.a.disk, 0); len(got) != due {
			t.Errorf("after %d retrials, %v are due", due+1, got)
		}
	}
}

// returnAfterACheckpoint has site c retired, and meet the others once they have dropped their expiries.
func (s *story) returnAfterACheckpoint(t *testing.T, meanwhile ...func()) {
	if err := s.retire(s.a, s.c); err != nil {
		t.Fatal(err)
	}
	for _, happen := range meanwhile {
		happen()
	}
	for range 16 {
		s.forget(s.a, s.backUp(s.a, manualHost))
	}
	s.letGo(s.a, s.b)
	for s.a.Log.Untidy(s.a.disk) || s.b.Log.Untidy(s.b.disk) {
		s.settle(s.tidy, s.a, s.b)
	}
	s.talk(s.sites...)
}

func TestARetiredSiteDoubtsADroppedExpiryThatMissedItsPolicy(t *testing.T) {
	for _, heard := range []bool{false, true} {
		s := newStory(0, policyHost)
		next := s.backUp(s.a, policyHost)
		s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
		s.c.trash = time.Hour
		if changePolicy(t, s.c); heard {
			s.talk(s.sites...)
		}
		s.displace(s.a, s.id, next)
		s.returnAfterACheckpoint(t)
		if abandoned, doubted := catalog.Abandoned(s.c.disk, s.id), s.c.Retrials.InDoubt(s.c.disk, s.id); !abandoned || doubted == heard {
			t.Errorf("with the policy heard = %t, a checkpoint has dropped the expiry: %t, and it is in doubt: %t", heard, abandoned, doubted)
		}
	}
}

func TestARetiredSiteDoubtsAnExpiryThatACheckpointHasDropped(t *testing.T) {
	for host, heard := range map[string]bool{policyHost: false, manualHost: true} {
		s := newStory(0, host)
		next := s.backUp(s.a, host)
		s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
		s.c.trash = time.Hour
		s.forget(s.c, next)
		if heard {
			s.talk(s.sites...)
			s.forget(s.a, s.id)
		} else {
			s.displace(s.a, s.id, next)
		}
		s.returnAfterACheckpoint(t)
		if abandoned, doubted := catalog.Abandoned(s.c.disk, s.id), s.c.Retrials.InDoubt(s.c.disk, s.id); !abandoned || doubted == heard {
			t.Errorf("with the forget heard = %t, a checkpoint has dropped the expiry: %t, and it is in doubt: %t", heard, abandoned, doubted)
		}
		if err := s.c.Retrials.Resolve(s.c.disk, catalog.Retrial{Version: ledger.Version(s.c.disk), Kept: []record.ID{s.id}}); err != nil {
			t.Fatal(err)
		}
		s.talk(s.sites...)
		if e, known := s.a.Snapshots.Lookup(s.a.disk, s.id); known == heard || e.Expired() {
			t.Errorf("with the forget heard = %t, site a knows the snapshot: %t, and it has expired: %t", heard, known, e.Expired())
		}
	}
}

func TestABriefContactHidesNoDroppedExpiryFromARetiredSite(t *testing.T) {
	for host, change := range map[string]func(s *story, next record.ID){
		policyHost: func(s *story, _ record.ID) { changePolicy(t, s.c) },
		manualHost: func(s *story, next record.ID) { s.forget(s.c, next) },
	} {
		s := newStory(0, host)
		next := s.backUp(s.a, host)
		s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
		s.c.trash = time.Hour
		change(s, next)
		s.displace(s.a, s.id, next)
		s.returnAfterACheckpoint(t, func() {
			s.letGo(s.a, s.b)
			said, had := ledger.Vector(s.c.disk), ledger.Vector(s.a.disk)
			batch, _ := ledger.Missing(s.c.disk, ledger.Peer{Log: ledger.Now(s.a.disk).Log, Confirmed: had, Expected: had})
			s.receive(s.a, gossip.NewIntake(s.a.Catalog.Mesh, batch))
			if e, _ := s.c.Snapshots.Lookup(s.c.disk, s.id); e.Expired() || !ledger.Vector(s.a.disk).Covers(said) {
				t.Fatalf("%s: the contact did not go from c to a alone", host)
			}
		})
		if abandoned, doubted := catalog.Abandoned(s.c.disk, s.id), s.c.Retrials.InDoubt(s.c.disk, s.id); !abandoned || !doubted {
			t.Errorf("%s: a checkpoint has dropped the expiry: %t, and it is in doubt: %t", host, abandoned, doubted)
		}
	}
}
