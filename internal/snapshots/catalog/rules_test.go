package catalog_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// story is a mesh of three synced sites with no trash period, which all list
// the snapshot id, and each have a copy of their disk as it is then.
type story struct {
	*world
	a, b, c *site
	id      record.ID
}

func newStory(without catalog.Rule, host string) *story {
	w := newWorld(1, without, "a", "b", "c")
	s := &story{world: w, a: w.sites[0], b: w.sites[1], c: w.sites[2]}
	s.id = s.backUp(s.a, host)
	w.settle(func(at *site) { w.fetch(at, 1) }, w.sites...)
	for _, at := range w.sites {
		at.trash, at.copies = 0, append(at.copies, at.disk.Clone())
	}
	return s
}

func (s *story) backUp(at *site, host string) record.ID {
	s.begin(at, host)
	return s.commit(at)
}

// talk lets only these sites exchange records, until they have nothing more to say.
func (s *story) talk(sites ...*site) { s.settle(func(*site) {}, sites...) }

// letGo has these sites talk, and release what they can.
func (s *story) letGo(sites ...*site) {
	s.settle(func(at *site) { s.release(at, time.Second) }, sites...)
}

// stories holds, for each rule, the shortest way to harm without it.
var stories = map[string]struct {
	host string
	tell func(*story)
}{
	"no revival after release": {manualHost, func(s *story) {
		s.forget(s.a, s.id)
		s.letGo(s.a, s.c)
		s.talk(s.a, s.b)
		s.letGo(s.b) // Site b has every release, and frees the snapshot.
		_ = s.revive(s.a, s.id, false)
	}},

	"sync first": {manualHost, func(s *story) {
		s.forget(s.a, s.id)
		s.letGo(s.a, s.b, s.c)
		s.rollBack(s.a, 1) // Site a has forgotten that it released the snapshot, and finds its copy damaged.
		s.apply(s.a, func(tx kv.Tx) { s.a.Listings.Withdraw(tx, s.id) })
		_ = s.revive(s.a, s.id, true)
	}},

	"vouch": {manualHost, func(s *story) {
		s.forget(s.b, s.id)
		s.talk(s.a, s.b)
		s.letGo(s.b, s.c)
		s.talk(s.sites...)
		s.release(s.a, time.Second)
		s.now = s.now.Add(time.Second)
		s.send(s.a, s.b)
		late := s.messages[0] // The release is on its way while site a is rolled back.
		s.rollBack(s.a, 1)
		s.talk(s.sites...)
		_ = s.revive(s.a, s.id, false)
		s.deliver(late, false)
	}},

	"inherit": {manualHost, func(s *story) {
		s.forget(s.a, s.id)
		s.letGo(s.a, s.c)
		s.talk(s.a, s.b)
		s.letGo(s.b) // Site b frees the snapshot, and site a has yet to hear of it.
		d := s.join(s.a, "d")
		d.trash = time.Hour
		s.talk(s.sites...)
		_ = s.revive(d, s.id, false)
	}},

	"acknowledge retirement": {manualHost, func(s *story) {
		s.forget(s.a, s.id)
		s.letGo(s.a, s.b)
		_ = s.revive(s.c, s.id, true)
		s.talk(s.b, s.c) // Only site b hears of the hold before site c is lost.
		_ = s.retire(s.a, s.c)
		s.tidy(s.a)
	}},

	"successor": {policyHost, func(s *story) {
		next := s.backUp(s.a, policyHost)
		s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
		s.displace(s.a, s.id, next)
		s.apply(s.b, func(tx kv.Tx) { s.b.Listings.Unlist(tx, next) }) // Site b finds its copy damaged.
		s.letGo(s.sites...)
	}},

	// The race between an expiry and a backup at a site that is cut off.
	"pins": {manualHost, func(s *story) {
		s.begin(s.b, manualHost)
		s.forget(s.a, s.id)
		s.letGo(s.sites...)
		s.commit(s.b)
	}},

	"restate": {manualHost, func(s *story) {
		next := s.backUp(s.a, manualHost)
		s.talk(s.sites...)
		s.rollBack(s.a, 1) // The only copy is gone, and the other sites must not count on it.
		s.talk(s.sites...)
		if e, _ := s.b.Snapshots.Lookup(s.b.disk, next); !e.Lost() {
			s.violate("site b believes that %v list a snapshot that none has", e.Sites)
		}
	}},
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for name, rule := range catalog.Rules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := func(without catalog.Rule) error {
				s := newStory(without, stories[name].host)
				return s.try(func() {
					stories[name].tell(s)
					s.heal()
					s.judgeAgreement()
				})
			}
			if err := run(0); err != nil {
				t.Errorf("with the rule: %v", err)
			}
			if err := run(rule); err == nil {
				t.Error("nothing goes wrong without the rule")
			} else {
				t.Log("without the rule:", err)
			}
		})
	}
}

func TestAnExpiryIsFreedThoughItsSuccessorWasFreedFirst(t *testing.T) {
	for name, descendant := range map[string]bool{"with a descendant": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			s := newStory(0, policyHost)
			err := s.try(func() {
				next := s.backUp(s.a, policyHost)
				if descendant {
					s.backUp(s.a, policyHost)
				}
				s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
				s.displace(s.c, s.id, next) // The others hear of this only when they have freed next.
				_ = s.retire(s.a, s.c)      // The checks below show whether it worked.
				s.forget(s.a, next)
				s.reclaiming = !descendant
				s.letGo(s.a, s.b)
				if _, known := s.a.Snapshots.Lookup(s.a.disk, next); known {
					s.violate("the successor was not freed")
				}
				s.heal()
				for _, at := range s.sites {
					if _, known := at.Snapshots.Lookup(at.disk, s.id); known {
						s.violate("%s never frees the snapshot", at.Site)
					}
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAForgottenChildIsNoHeir(t *testing.T) {
	s := newStory(0, policyHost)
	child, freed, last := s.backUp(s.a, policyHost), s.backUp(s.a, policyHost), s.backUp(s.a, policyHost)
	s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
	s.displace(s.c, s.id, freed)
	if err := s.retire(s.a, s.c); err != nil {
		t.Fatal(err)
	}
	s.forget(s.a, freed)
	s.letGo(s.a, s.b)
	s.forget(s.a, child)
	s.join(s.a, s.c.Site)
	s.talk(s.sites...)
	if successors := s.a.Retrials.NewSuccessors(s.a.disk, 0); len(successors) != 1 || successors[0].Successor != last {
		t.Errorf("the successors are %v, not %s alone", successors, last.Short())
	}
}

func TestANewSiteIsBoundEvenIfItsSponsorIsRetiredUnheard(t *testing.T) {
	s := newStory(0, manualHost)
	d := s.join(s.c, "d")
	d.trash = time.Hour
	s.forget(s.a, s.id)
	if err := s.retire(s.a, s.c); err != nil {
		t.Fatal(err)
	}
	s.letGo(s.a, s.b) // They free the snapshot, with no release of the sponsor's to inherit.
	s.talk(s.sites...)
	if err := s.try(func() { _ = s.revive(d, s.id, false) }); err != nil {
		t.Error(err)
	}

	next := s.backUp(s.a, manualHost)
	s.forget(s.a, next)
	s.letGo(s.a, s.b)
	s.talk(s.sites...)
	if err := s.revive(d, next, false); err != nil {
		t.Errorf("once it is admitted, the new site alone can save a snapshot: %v", err)
	}
}

// A site that frees a base must by then count what was built on it among its roots.
func TestACommitAtACutOffSiteIsARootBeforeItsBaseIsFreed(t *testing.T) {
	s := newStory(0, manualHost)
	s.forget(s.a, s.id)
	s.letGo(s.a, s.c)
	next := s.backUp(s.b, manualHost)
	if _, kept := s.a.Snapshots.Lookup(s.a.disk, s.id); !kept {
		t.Fatal("site a freed the base while site b was cut off")
	}
	s.letGo(s.sites...)
	if roots := slices.Collect(s.a.Snapshots.Roots(s.a.disk)); len(roots) != 1 || roots[0].ID != next || roots[0].Listed() {
		t.Fatalf("site a has the roots %+v", roots)
	}
}

func TestAnAddedSiteThatWasRebuiltUndeletesWhatItHasFetchedAgain(t *testing.T) {
	s := newStory(0, manualHost)
	d := s.join(s.a, "d")
	d.trash = time.Hour
	s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
	s.forget(s.a, s.id)
	s.letGo(s.sites...)
	s.rollBack(d, 0)
	s.talk(s.sites...)
	if err := s.revive(d, s.id, false); err == nil || !strings.Contains(err.Error(), "only once it has") {
		t.Errorf("without the data it answers %v", err)
	}
	s.apply(d, func(tx kv.Tx) { d.Listings.List(tx, s.id) })
	if err := s.revive(d, s.id, false); err != nil {
		t.Error(err)
	}
	if err := s.try(func() { s.heal(); s.judgeAgreement() }); err != nil {
		t.Error(err)
	}
}
