package catalog_test

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// trickle gives one site another's next record, and reports whether there was one.
func (s *story) trickle(from, to *site) bool {
	have := ledger.Vector(to.disk)
	batch, _ := ledger.Missing(from.disk, ledger.Peer{Log: ledger.Now(to.disk).Log, Confirmed: have, Expected: have})
	batch.Steps = batch.Steps[:min(1, len(batch.Steps))]
	s.apply(to, func(tx kv.Tx) {
		if err := to.Log.Receive(tx, batch); err != nil {
			s.violate("%s refused a record: %v", to.Site, err)
		}
	})
	return len(batch.Steps) > 0
}

func (s *story) set(at *site, topic, key, value string) {
	s.apply(at, func(tx kv.Tx) {
		if err := settings.Set(at.Log, tx, topic, key, []byte(value)); err != nil {
			s.violate("%v", err)
		}
	})
}

func TestNoStepOfAReplayShowsThePast(t *testing.T) {
	for name, disk := range map[string]int{"empty": 0, "rolled back": 1} {
		t.Run(name, func(t *testing.T) {
			s := newStory(0, manualHost)
			s.set(s.a, "policy", "web", "replaced")
			forgotten, kept := s.backUp(s.b, manualHost), s.backUp(s.b, manualHost)
			s.settle(func(at *site) { s.fetch(at, 1) }, s.sites...)
			for _, gone := range []*site{s.a, s.c} {
				if err := s.retire(s.b, gone); err != nil {
					t.Fatal(err)
				}
				s.join(s.b, gone.Site)
			}
			s.set(s.b, "policy", "web", "current")
			s.forget(s.b, forgotten)
			s.talk(s.sites...)

			s.rollBack(s.a, disk)
			s.trickle(s.a, s.b)
			if e, _ := s.b.Snapshots.Lookup(s.b.disk, kept); !slices.Equal(e.Sites, []string{"b", "c"}) {
				t.Errorf("after one record of the new log, site b counts on %v", e.Sites)
			}
			s.brief(s.b, s.a)
			for step := 0; rebuild.IsReplaying(s.a.disk); step++ {
				policy, _ := settings.Get(s.a.disk, "policy", "web")
				pending, retired := slices.Collect(s.a.Snapshots.Pending(s.a.disk, 0)), members.Retired(s.a.disk)
				if string(policy.Value) != "current" || len(pending)+len(retired) > 0 || catalog.Synced(s.a.disk) || !s.trickle(s.b, s.a) {
					t.Fatalf("at step %d the policy is %q, %d are pending, and %v are retired", step, policy.Value, len(pending), retired)
				}
			}

			stage := func(want rebuild.Stage) {
				t.Helper()
				if got := rebuild.StatusOf(s.a.Mesh, s.a.disk); got.Stage != want || want != rebuild.Whole && got.RolledBack != (disk > 0) {
					t.Fatalf("the rebuild is %#v, want stage %d", got, want)
				}
			}
			s.talk(s.a, s.b)
			stage(rebuild.Syncing)
			if rebuild.DeclareNew(s.a.Mesh, s.a.Log, s.a.disk) == nil {
				t.Error("a site with a history was declared new")
			}
			s.talk(s.sites...)
			s.tidy(s.a)
			stage(rebuild.Fetching)
			s.fetch(s.a, 1)
			s.talk(s.sites...)
			s.tidy(s.a)
			stage(rebuild.Whole)
		})
	}
}

func TestRecordsOfASiteWhoseJoinIsLostHoldNobodyUp(t *testing.T) {
	s := newStory(0, manualHost)
	before := len(s.b.copies)
	s.b.copies = append(s.b.copies, s.b.disk.Clone())
	d := s.join(s.b, "d")
	s.brief(s.b, d)
	s.rollBack(s.b, before)
	s.brief(d, s.b)
	s.talk(s.b, d)
	for _, at := range []*site{s.a, s.b, s.c} {
		s.coldStart(at) // None may add the site again until it has the others' records.
	}
	s.rollBack(d, 0)
	if err := s.try(func() { s.heal(); s.judgeAgreement() }); err != nil {
		t.Error(err)
	}
}

// expectStage lets the sites talk and tidy, and fetch nothing.
func (s *story) expectStage(t *testing.T, at *site, want rebuild.Stage, when string) {
	t.Helper()
	s.settle(s.tidy, s.sites...)
	if got := rebuild.StatusOf(at.Mesh, at.disk); got.Stage != want {
		t.Fatalf("%s, the rebuild is %#v, want stage %d", when, got, want)
	}
}

func TestARebuildWaitsForWhatIsDamagedAtItsOnlyHolder(t *testing.T) {
	endings := map[string]func(*story, record.ID){
		"it comes back": func(s *story, id record.ID) {
			s.apply(s.b, func(tx kv.Tx) { s.b.Listings.List(tx, id) })
			s.talk(s.sites...)
			s.fetch(s.a, 1)
		},
		"it is forgotten":       func(s *story, id record.ID) { s.forget(s.c, id) },
		"the holder is wiped":   func(s *story, _ record.ID) { s.rollBack(s.b, 0) },
		"the holder is retired": func(s *story, _ record.ID) { _ = s.retire(s.c, s.b) },
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			s := newStory(0, manualHost)
			id := s.backUp(s.b, manualHost)
			s.apply(s.b, func(tx kv.Tx) { s.b.Listings.Withdraw(tx, id) })
			s.rollBack(s.a, 0)
			s.talk(s.sites...)
			s.fetch(s.a, 1)
			s.expectStage(t, s.a, rebuild.Fetching, "while the holder's disks are away")
			end(s, id)
			s.expectStage(t, s.a, rebuild.Whole, "once "+name)
		})
	}
}

func TestARebuildWaitsForBackupsMadeMeanwhileButNotForEver(t *testing.T) {
	s := newStory(0, manualHost)
	s.rollBack(s.a, 0)
	s.talk(s.sites...)
	for round := 0; rebuild.StatusOf(s.a.Mesh, s.a.disk).Stage != rebuild.Whole; round++ {
		s.fetch(s.a, 1)
		s.backUp(s.b, manualHost)
		s.talk(s.sites...)
		s.tidy(s.a)
		if whole := rebuild.StatusOf(s.a.Mesh, s.a.disk).Stage == rebuild.Whole; whole && round == 0 || round > 5 {
			t.Fatalf("after round %d, whole is %v", round, whole)
		}
	}
}
