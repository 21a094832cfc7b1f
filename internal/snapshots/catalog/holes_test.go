package catalog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// trimAway frees a snapshot, and enough others for a checkpoint to drop their records.
func (s *story) trimAway(id record.ID) {
	s.forget(s.a, id)
	for i := range 8 {
		s.set(s.sites[i%3], "topic", string(rune('a'+i)), "outlasts the checkpoint")
		s.forget(s.a, s.backUp(s.a, manualHost))
	}
	s.heal()
}

// replay wipes site a, gives it so many of site b's records, and reports whether there were that many.
func (s *story) replay(records int) bool {
	s.rollBack(s.a, 0)
	s.brief(s.b, s.a)
	for range records {
		if !s.trickle(s.b, s.a) {
			return false
		}
	}
	return true
}

// callsGone reports whether a site has a page of a checkpoint that says that a life is gone.
func callsGone(at *site, born record.Dot) bool {
	all, _ := ledger.Missing(at.disk, ledger.Peer{})
	return slices.ContainsFunc(all.Steps, func(step ledger.Step) bool {
		r, _ := step.Record.Decode() // The site has accepted it.
		page := r.Body.Survivors
		return page != nil && page.Log == born.Log && page.From <= born.Seq && born.Seq <= page.To &&
			!slices.ContainsFunc(page.Lives, func(l record.Survivor) bool { return l.Seq == born.Seq })
	})
}

// restartUnheard lets site a write its lacks records, and restarts the others before they hear of them.
func (s *story) restartUnheard() {
	s.talk(s.sites...)
	for s.a.Log.Untidy(s.a.disk) {
		s.tidy(s.a)
	}
	s.coldStart(s.b)
	s.coldStart(s.c)
}

func TestSitesAgreeWhereverARollbackCutsAReplayShort(t *testing.T) {
	t.Run("at sites that stay up", func(t *testing.T) { testAReplayCutShort(t, func(*story) {}) })
	t.Run("at sites that restart before they hear of it", func(t *testing.T) { testAReplayCutShort(t, (*story).restartUnheard) })
}

func testAReplayCutShort(t *testing.T, after func(*story)) {
	t.Helper()
	for name, before := range map[string]func(*story){
		"the first checkpoint": func(*story) {},
		"a later checkpoint":   func(s *story) { s.trimAway(s.backUp(s.a, manualHost)) },
		"trash and holds": func(s *story) {
			ids := []record.ID{s.backUp(s.c, manualHost), s.backUp(s.c, manualHost), s.backUp(s.b, manualHost)}
			s.heal()
			_ = s.revive(s.c, ids[0], true) // The sites must agree even if these are refused.
			s.talk(s.sites...)
			_ = s.b.Lives.Unhold(s.b.disk, ids[0])
			s.forget(s.b, ids[1])
			s.letGo(s.b, s.c)
			s.forget(s.a, ids[2])
			s.talk(s.sites...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for records, more := 4, true; more; records += records / 2 {
				s := newStory(0, manualHost)
				if err := s.try(func() {
					before(s)
					s.b.copies[1], s.c.copies[1] = s.b.disk.Clone(), s.c.disk.Clone()
					born := catalog.Claim(s.a.disk, "a", s.id)
					s.trimAway(s.id)
					more = s.replay(records)
					told := callsGone(s.a, born)
					s.rollBack(s.b, 1)
					s.rollBack(s.c, 1)
					after(s)
					s.heal()
					s.judgeAgreement()
					if e, _ := s.b.Snapshots.Lookup(s.b.disk, s.id); e.Visible() == told {
						s.violate("a record calls the snapshot gone: %v, and it is visible: %[1]v", told)
					}
					if catalog.Trimming(s.b.disk) {
						s.violate("the trim never ends")
					}
					s.judgeReclaim()
				}); err != nil {
					t.Fatalf("after %d records: %v", records, err)
				}
			}
		})
	}
}

func TestASnapshotThatAReplayHasMissedKeepsItsHoldAndLock(t *testing.T) {
	t.Run("at sites that stay up", func(t *testing.T) { testAMissedSnapshot(t, false) })
	t.Run("at sites that restart before they hear of it", func(t *testing.T) { testAMissedSnapshot(t, true) })
}

func testAMissedSnapshot(t *testing.T, restart bool) {
	t.Helper()
	s := newStory(0, manualHost)
	until := s.now.Add(time.Hour)
	if err := errors.Join(s.a.Lives.Hold(s.a.disk, s.id), s.a.Lives.Lock(s.a.disk, record.Lock{UntilMillis: until.UnixMilli(), Length: time.Hour}, s.id)); err != nil {
		t.Fatal(err)
	}
	locked := lastRecord(s.a)
	s.talk(s.sites...)
	s.b.copies[1], s.c.copies[1] = s.b.disk.Clone(), s.c.disk.Clone()
	for _, at := range s.sites {
		for _, running := range []time.Duration{0, time.Hour} {
			at.Lives.AdvanceLocks(at.disk, catalog.LockTime{Version: ledger.Version(at.disk), Running: running, Clock: until})
		}
	}
	if err := s.a.Lives.Unhold(s.a.disk, s.id); err != nil {
		t.Fatal(err)
	}
	s.trimAway(s.id)
	for s.replay(0); !ledger.Vector(s.a.disk).Has(locked); {
		s.trickle(s.b, s.a)
	}
	if _, known := s.a.Snapshots.Lookup(s.a.disk, s.id); known {
		t.Fatal("the replay has not missed the snapshot")
	}
	s.rollBack(s.b, 1)
	s.rollBack(s.c, 1)
	s.talk(s.sites...)
	s.tidy(s.a)
	s.elect(s.a) // The checkpoint that has just begun must begin again.
	if restart {
		s.coldStart(s.b)
		s.coldStart(s.c)
	}
	s.heal()
	for _, at := range s.sites {
		if e, _ := at.Snapshots.Lookup(at.disk, s.id); !e.Visible() || !e.Held || !e.LockedUntil.Equal(until) {
			t.Errorf("at %s it is visible: %v, held: %v, and locked until %v", at.Site, e.Visible(), e.Held, e.LockedUntil)
		}
	}
}

func TestSitesAgreeAfterRandomHistoriesAndHalfAReplay(t *testing.T) {
	t.Run("at sites that stay up", func(t *testing.T) { testRandomHistoriesAndHalfAReplay(t, func(*story) {}) })
	t.Run("at sites that restart before they hear of it", func(t *testing.T) { testRandomHistoriesAndHalfAReplay(t, (*story).restartUnheard) })
}

func testRandomHistoriesAndHalfAReplay(t *testing.T, after func(*story)) {
	t.Helper()
	for _, seed := range []uint64{5, 11, 39} { // These miss a setting, a successor and an event.
		w := newWorld(seed, 0, "a", "b", "c")
		s := &story{world: w, a: w.sites[seed%3], b: w.sites[(seed+1)%3], c: w.sites[(seed+2)%3]}
		if err := s.try(func() {
			for range 3 {
				for range 300 {
					s.step(everyday)
				}
				for _, at := range s.sites {
					at.copies = append(at.copies, at.disk.Clone())
				}
			}
			s.heal()
			s.trimAway(s.backUp(s.a, manualHost))
			s.rollBack(s.a, s.IntN(2))
			s.brief(s.b, s.a)
			for range s.IntN(int(s.b.Snapshots.Counts(s.b.disk).Records)) {
				s.trickle(s.b, s.a)
			}
			s.rollBack(s.b, 1+s.IntN(3))
			s.rollBack(s.c, s.IntN(4))
			after(s)
			s.rest()
			s.judgeAgreement()
			s.judgeReclaim()
		}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestAForgetAlsoEndsTheLivesThatReplaceAMissedOne(t *testing.T) {
	for name, tell := range map[string]func(s *story, forget func()){
		"forgotten before the hole is named": func(s *story, forget func()) {
			forget()
			s.talk(s.a, s.c)
		},
		"a site hears late of the hole": func(s *story, forget func()) {
			s.talk(s.a, s.b)
			forget()
		},
		"a site reads of the hole a second time": func(s *story, forget func()) {
			s.c.copies = append(s.c.copies, s.c.disk.Clone())
			s.talk(s.sites...)
			forget()
			s.talk(s.sites...)
			s.rollBack(s.c, len(s.c.copies)-1)
		},
	} {
		for _, undeleted := range []bool{false, true} {
			s := newStory(0, manualHost)
			born := catalog.Claim(s.a.disk, "a", s.id)
			s.trimAway(s.id)
			for s.replay(0); !ledger.Vector(s.a.disk).Has(born); {
				s.trickle(s.b, s.a)
			}
			s.rollBack(s.b, 1)
			s.rollBack(s.c, 1)
			s.talk(s.sites...)
			for s.a.Log.Untidy(s.a.disk) {
				s.tidy(s.a)
			}
			tell(s, func() {
				s.forget(s.b, s.id)
				if undeleted {
					_ = s.revive(s.b, s.id, false) // A refusal shows below.
				}
			})
			s.heal()
			s.judgeAgreement()
			for _, at := range s.sites {
				if e, _ := at.Snapshots.Lookup(at.disk, s.id); e.Visible() != undeleted {
					t.Errorf("%s: it was undeleted: %v, and at %s it is visible: %v", name, undeleted, at.Site, e.Visible())
				}
			}
		}
	}
}
