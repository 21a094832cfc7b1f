package catalog_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func changePolicy(t *testing.T, at *site) {
	if err := at.Assign(at.disk, catalog.Assignment{Topic: "policy", Name: "p", Value: []byte{1}, Key: record.NewKey(), Retains: true}); err != nil {
		t.Fatal(err)
	}
}

func expireFor(at *site, id, successor record.ID) {
	at.DisplaceKnowing(at.disk, at.Vector(at.disk), []catalog.Displacement{{ID: id, Successor: successor}})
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
				if got := at.InDoubt(at.disk, s.id); got != c.doubted {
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
	early := s.a.Version(s.a.disk)
	s.talk(s.a, s.c)
	s.a.Tick(s.a.disk, time.Hour)
	for due, version := range []uint64{early, s.a.Version(s.a.disk)} {
		if err := s.a.Resolve(s.a.disk, catalog.Retrial{Version: version, Upheld: []record.ID{s.id}}); err != nil {
			t.Fatal(err)
		}
		if got := s.a.Due(s.a.disk, 0); len(got) != due {
			t.Errorf("after %d retrials, %v are due", due+1, got)
		}
	}
}
