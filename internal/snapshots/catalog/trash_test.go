package catalog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// spread makes a snapshot of the policy's host that every site lists.
func (s *story) spread(at *site) record.ID {
	id := s.backUp(at, policyHost)
	s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
	return id
}

// lose has every site lose a snapshot, and hear of that.
func (s *story) lose(id record.ID) {
	for _, at := range s.sites {
		s.apply(at, func(tx kv.Tx) { at.Listings.GiveUp(tx, id) })
	}
	s.talk(s.sites...)
}

// orphans starts every trash period at a site, and returns what it would then undelete.
func orphans(at *site) []record.ID {
	for next, waiting := at.Trash.NextTick(at.disk, time.Hour); waiting && next == 0; next, waiting = at.Trash.NextTick(at.disk, time.Hour) {
		at.Trash.Tick(at.disk, at.Trash.Elapsed(at.disk)+time.Second)
	}
	ids, _ := at.Retrials.Orphaned(at.disk, nil, 0)
	return ids
}

func TestAReturningSiteTakesNoLaterForgetForAnEarlierOne(t *testing.T) {
	for first := range 2 { // Either site's log may sort first.
		s := newStory(0, manualHost)
		var older []record.ID
		for range 7 { // That is several batches.
			older = append(older, s.spread(s.sites[first]))
		}
		last := s.spread(s.sites[1-first])
		for _, id := range older {
			s.displace(s.a, id, last)
		}
		s.forget(s.a, last)
		s.talk(s.sites...)
		if got := orphans(s.c); len(got) > 0 {
			t.Errorf("site c undeletes %d snapshots that had expired before their successor was forgotten", len(got))
		}
	}
}

func TestAForgetThatCameFirstOrphansTheExpiry(t *testing.T) {
	s := newStory(0, policyHost)
	next := s.spread(s.b)
	s.forget(s.c, next)
	orphans(s.c)
	s.displace(s.a, s.id, next)
	s.talk(s.sites...)
	if got := orphans(s.c); !slices.Equal(got, []record.ID{s.id}) {
		t.Errorf("site c undeletes %v", got)
	}
}

func TestASnapshotIsStrandedOnlyIfNothingStandsInItsPlace(t *testing.T) {
	// The policy has expired the first for the second, and that for the third.
	for name, c := range map[string]struct {
		tell func(s *story, ids []record.ID)
		want []int
	}{
		"nothing is lost":       {func(*story, []record.ID) {}, nil},
		"the last is lost":      {func(s *story, ids []record.ID) { s.lose(ids[2]) }, []int{1}},
		"the middle is lost":    {func(s *story, ids []record.ID) { s.lose(ids[1]) }, nil},
		"the last two are lost": {func(s *story, ids []record.ID) { s.lose(ids[1]); s.lose(ids[2]) }, []int{0}},
		"one site has the last": {func(s *story, ids []record.ID) { s.lose(ids[2]); s.b.Listings.List(s.b.disk, ids[2]) }, nil},
		"a later one is whole":  {func(s *story, ids []record.ID) { s.spread(s.a); s.lose(ids[2]) }, nil},
		"the last is forgotten": {func(s *story, ids []record.ID) { s.lose(ids[2]); s.forget(s.a, ids[2]) }, nil},
		"it is forgotten":       {func(s *story, ids []record.ID) { s.lose(ids[2]); s.forget(s.a, ids[1]) }, nil},
		"it is released here":   {func(s *story, ids []record.ID) { s.release(s.a, time.Second); s.lose(ids[2]) }, []int{1}},
		"it is undeleted":       {func(s *story, ids []record.ID) { s.lose(ids[2]); _ = s.revive(s.b, ids[1], false) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(0, policyHost)
			ids := []record.ID{s.id, s.spread(s.a), s.spread(s.a)}
			s.displace(s.a, ids[0], ids[1])
			s.displace(s.a, ids[1], ids[2])
			s.talk(s.sites...)
			c.tell(s, ids)
			s.talk(s.sites...)
			var want []record.ID
			for _, i := range c.want {
				want = append(want, ids[i])
			}
			if got := s.a.Retrials.Stranded(s.a.disk); !slices.Equal(got, want) {
				t.Errorf("of %v, %v are stranded", ids, got)
			}
		})
	}
}

// unlinkedStory has the snapshot expired for a successor that is freed, and a descendant to which no link leads.
func unlinkedStory(t *testing.T) (s *story, last record.ID) {
	s = newStory(0, policyHost)
	freed := s.spread(s.a)
	s.displace(s.c, s.id, freed) // The others hear of this only when they have freed it.
	if err := s.retire(s.a, s.c); err != nil {
		t.Fatal(err)
	}
	s.forget(s.a, freed)
	s.reclaiming = true
	s.letGo(s.a, s.b)
	s.reclaiming = false
	last = mustCommit(t, s.a, record.Snapshot{Host: policyHost, Dataset: "d", Parents: []record.ID{freed}})
	s.parents[last] = []record.ID{freed}
	s.join(s.a, s.c.Site)
	s.talk(s.sites...)
	return s, last
}

func TestAnExpiryEndsThoughNoLinkLeadsToWhatIsKept(t *testing.T) {
	s, last := unlinkedStory(t)
	if successors := s.a.Retrials.NewSuccessors(s.a.disk, 0); len(successors) > 0 {
		t.Errorf("the successors are %v while only one site has anything later", successors)
	}
	if err := s.try(s.heal); err != nil {
		t.Fatal(err)
	}
	for _, at := range s.sites {
		expectIDs(t, "at "+at.Site, slices.Collect(at.Snapshots.Roots(at.disk)), last)
	}
}

func TestASiteThatHasNotHeardFromAllKeepsWhatItHasWhole(t *testing.T) {
	for name, before := range map[string]func(*story){
		"after a power cut": func(s *story) {
			s.forget(s.a, s.id)
			s.coldStart(s.a)
			s.talk(s.a, s.b)
		},
		"after a rollback, when the others have freed it": func(s *story) {
			s.forget(s.a, s.id)
			s.letGo(s.sites...)
			s.rollBack(s.a, 1)
		},
	} {
		for _, hold := range []bool{true, false} {
			s := newStory(0, manualHost)
			if err := s.try(func() {
				before(s)
				if old := s.a.Lives.With(catalog.OldEffects{ReviveOnlySynced: true}); hold && old.Hold(s.a.disk, s.id) == nil || !hold && old.Undelete(s.a.disk, s.id) == nil {
					s.violate("an entry of the second release has a new effect")
				}
				if err := s.revive(s.a, s.id, hold); err != nil {
					s.violate("%v", err)
				}
				s.heal()
				s.judgeAgreement()
				s.judgeKept([]record.ID{s.id})
			}); err != nil {
				t.Errorf("%s, with hold = %v: %v", name, hold, err)
			}
		}
	}
}

// rest lets the sites do all that their leaders would, until they fall quiet.
func (s *story) rest() {
	s.heal()
	for range 3 {
		for _, at := range s.sites {
			if ids := at.Retrials.Stranded(at.disk); len(ids) > 0 {
				s.apply(at, func(tx kv.Tx) { _ = at.Retrials.Rescue(tx, ids...) })
			}
		}
		s.heal()
	}
}

func TestANewcomersRecordsTakeNoLastSnapshotFromSitesThatWereRolledBack(t *testing.T) {
	// Each site has released the snapshot, and then forgets that and loses the successor. Only site d, which has neither, remembers.
	for name, tell := range map[string]func(s *story){
		"its sponsor releases after adding it": func(s *story) {
			s.release(s.b, time.Second)
			s.release(s.c, time.Second)
			s.talk(s.sites...)
			s.join(s.a, "d")
			s.talk(s.sites...)
			s.release(s.a, time.Second)
		},
		"it inherits its sponsor's release": func(s *story) {
			s.release(s.a, time.Second)
			s.join(s.a, "d")
			s.talk(s.sites...)
			s.release(s.b, time.Second)
			s.release(s.c, time.Second)
		},
		"all have freed it": func(s *story) {
			s.letGo(s.sites...)
			s.join(s.a, "d")
		},
		"a checkpoint has dropped it": func(s *story) {
			for range 8 {
				s.forget(s.a, s.backUp(s.a, manualHost))
			}
			s.heal()
			for _, at := range s.sites {
				at.trash = time.Hour
			}
			s.join(s.a, "d")
		},
		"a checkpoint has dropped it, and the trash period is zero": func(s *story) {
			for range 8 {
				s.forget(s.a, s.backUp(s.a, manualHost))
			}
			s.heal()
			for _, at := range s.sites {
				at.trash = 0
			}
			s.join(s.a, "d")
		},
		"a checkpoint has dropped it, and the releases are still on record": func(s *story) {
			for range 8 {
				s.forget(s.a, s.backUp(s.a, manualHost))
			}
			s.talk(s.sites...)
			s.letGo(s.sites...)
			for !catalog.Checkpointed(s.a.disk) {
				s.tidy(s.a)
			}
			s.join(s.a, "d")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStory(0, policyHost)
			if err := s.try(func() {
				s.displace(s.a, s.id, s.spread(s.a))
				s.talk(s.sites...)
				tell(s)
				s.talk(s.sites...)
				for _, at := range s.sites[:3] {
					s.rollBack(at, 1)
				}
				s.rest()
				s.judgeAgreement()
				s.judgeKept([]record.ID{s.id})
				for _, at := range s.sites {
					at.trash = 0
				}
				s.judgeReclaim()
			}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestNoExpiryWaitsForALostSnapshotToWhichNoLinkLeads(t *testing.T) {
	for name, c := range map[string]struct {
		lost int
		back bool
	}{"a later one builds on that": {0, false}, "it is the last": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, later := unlinkedStory(t)
			ids := []record.ID{later, s.spread(s.a)}
			if err := s.try(func() {
				s.lose(ids[c.lost])
				s.rest()
			}); err != nil {
				t.Fatal(err)
			}
			for _, at := range s.sites {
				if e, known := at.Snapshots.Lookup(at.disk, s.id); known != c.back || e.Visible() != c.back {
					t.Errorf("at %s the snapshot is known: %t, and visible: %t", at.Site, known, e.Visible())
				}
			}
		})
	}
}

func TestARollbackThatLosesAnUnsentBackupUndoesNoForget(t *testing.T) {
	s := newStory(0, manualHost)
	if err := s.try(func() {
		s.backUp(s.a, manualHost)
		s.talk(s.sites...) // The others hear of it, and fetch nothing.
		s.forget(s.b, s.id)
		for range 8 {
			s.forget(s.b, mustCommit(t, s.b, record.Snapshot{Host: "other", Dataset: "d", Bytes: s.Uint64N(1 << 40)}))
		}
		s.settle(func(at *site) { s.release(at, time.Second); s.tidy(at) }, s.sites...)
		s.a.trash = time.Hour
		s.rollBack(s.a, 1)
		s.talk(s.sites...)
	}); err != nil {
		t.Fatal(err)
	}
	if abandoned, ids := catalog.Abandoned(s.a.disk, s.id), s.a.Retrials.Stranded(s.a.disk); !abandoned || len(ids) > 0 {
		t.Errorf("a checkpoint has dropped the snapshot: %t, and %v are stranded", abandoned, ids)
	}
}

// takenBack has the others free the snapshot while site c, which keeps its trash for an hour, is retired.
func takenBack(t *testing.T) *story {
	s := newStory(0, manualHost)
	s.c.trash = time.Hour
	s.forget(s.a, s.id)
	s.talk(s.sites...)
	if err := s.retire(s.a, s.c); err != nil {
		t.Fatal(err)
	}
	s.letGo(s.a, s.b)
	if _, known := s.a.Snapshots.Lookup(s.a.disk, s.id); known {
		t.Fatal("site a has not freed the snapshot")
	}
	s.join(s.a, s.c.Site)
	s.letGo(s.sites...)
	return s
}

func TestASiteThatIsTakenBackUndeletesFromItsTrash(t *testing.T) {
	s := takenBack(t)
	if err := s.try(func() {
		if err := s.revive(s.c, s.id, false); err != nil {
			s.violate("%v", err)
		}
		s.heal()
		s.judgeAgreement()
		s.judgeKept([]record.ID{s.id})
	}); err != nil {
		t.Error(err)
	}
}

func TestASiteThatIsTakenBackFreesItsTrashInTime(t *testing.T) {
	s := takenBack(t)
	for _, kept := range []bool{true, false} {
		if _, known := s.c.Snapshots.Lookup(s.c.disk, s.id); known != kept {
			t.Errorf("after %v, site c has the snapshot: %t", s.c.Trash.Elapsed(s.c.disk), known)
		}
		s.release(s.c, time.Hour)
		s.letGo(s.sites...)
	}
}

// Status calls it a problem if a site has lost a snapshot in the trash.
func TestASnapshotThatIsRevivedAndForgottenOnItsWayHasNotBeenLost(t *testing.T) {
	s := newStory(0, manualHost)
	id := s.backUp(s.a, manualHost)
	s.apply(s.a, func(tx kv.Tx) {
		if err := errors.Join(s.a.Lives.Hold(tx, id), s.a.Lives.Unhold(tx, id)); err != nil {
			t.Fatal(err)
		}
	})
	s.talk(s.sites...)
	s.forget(s.a, id)
	s.talk(s.sites...)
	if e, _ := s.b.Snapshots.Lookup(s.b.disk, id); e.State != catalog.StateAbsent {
		t.Errorf("site b never had the snapshot, and gives it state %v", e.State)
	}
}

func TestOutlinesAgreeWithEntries(t *testing.T) {
	s := newStory(0, manualHost)
	s.forget(s.a, s.backUp(s.a, manualHost))
	s.backUp(s.a, manualHost)
	s.talk(s.sites...)
	for _, at := range s.sites {
		outlines, entries := slices.Collect(at.Snapshots.Outlines(at.disk)), slices.Collect(at.Snapshots.Dataset(at.disk, "", ""))
		if len(outlines) < 2 || !slices.EqualFunc(outlines, entries, func(o, e catalog.Entry) bool {
			return o.ID == e.ID && o.State == e.State && o.Snapshot.Root == e.Snapshot.Root
		}) {
			t.Errorf("got %+v, want %+v", outlines, entries)
		}
	}
}
