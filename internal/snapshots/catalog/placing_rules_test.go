package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// keepAt has a site set the default rule, with a copy at each of some sites.
func (s *story) keepAt(at *site, sites string) {
	s.setRule(at, ruleFor(members.DefaultRule, len(sites), sites, ""))
}

// move has these sites talk, sort and fetch.
func (s *story) move(sites ...*site) {
	s.settle(func(at *site) {
		for catalog.Sorting(at.disk) {
			s.tidy(at)
		}
		s.fetch(at, 1)
	}, sites...)
}

// asked returns a site's handover of the story's snapshot, with the answers of some keepers.
func (s *story) asked(at *site, keepers ...*site) *handover {
	h := s.ask(at, s.id)
	s.answer(h, keepers...)
	return h
}

func (s *story) state(at *site, id record.ID) catalog.State {
	e, _ := at.Snapshots.Lookup(at.disk, id)
	return e.State
}

// placementStories holds, for each rule, the shortest way to harm without it. Each snapshot is at all three sites at first.
var placementStories = map[string]struct {
	host string
	tell func(*story)
}{
	"fresh answers": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		s.drop(s.c, s.asked(s.c, s.b))
		s.rollBack(s.b, 0) // Site b is destroyed, and the catalog still says that it lists the snapshot.
		s.drop(s.a, s.asked(s.a, s.b))
	}},

	"asker's records": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.talk(s.sites...)
		s.keepAt(s.a, "c")
		between := s.a.disk.Clone()
		s.keepAt(s.a, "bc")
		h := s.asked(s.a, s.b) // Site b answers under the first rule.
		now := s.a.disk
		s.a.disk = between
		s.talk(s.a, s.b) // It hears only of the second.
		s.a.disk, s.a.links[s.b] = now, nil
		s.talk(s.a, s.c)
		s.answer(h, s.c)
		s.drop(s.b, s.asked(s.b, s.c))
		s.drop(s.a, h)
	}},

	"only keepers answer": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		s.drop(s.c, s.asked(s.c, s.b))
		s.a.copies = append(s.a.copies, s.a.disk.Clone())
		s.keepAt(s.b, "a")
		s.talk(s.a, s.b)
		fromB := s.asked(s.b, s.a)
		s.rollBack(s.a, 2) // Site a forgets the rule under which it has answered.
		s.lostCopies[s.id]--
		s.cut[[2]*site{s.b, s.a}] = true
		fromA := s.ask(s.a, s.id)
		for _, q := range fromA.questions {
			delete(q.Have, ledger.Now(s.a.disk).Log) // as if site b had heard of the new log, and had yet to reply
		}
		s.answer(fromA, s.b)
		s.drop(s.b, fromB)
		s.drop(s.a, fromA)
	}},

	"same rules": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		s.drop(s.c, s.asked(s.c, s.b))
		first := s.asked(s.a, s.b)
		s.keepAt(s.a, "a")
		s.talk(s.a, s.b)
		s.drop(s.b, s.asked(s.b, s.a))
		s.keepAt(s.a, "b")
		s.drop(s.a, first)
	}},

	"same life": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		h := s.asked(s.a, s.b)
		s.forget(s.a, s.id)
		s.letGo(s.a, s.c)
		s.talk(s.a, s.b)
		s.letGo(s.b, s.c) // They free the snapshot, and site a has yet to hear of it.
		s.lostCopies[s.id] = 0
		s.apply(s.a, func(tx kv.Tx) { _ = s.a.Retrials.Rescue(tx, s.id) })
		s.drop(s.a, h)
	}},

	"enough": {manualHost, func(s *story) {
		s.setRule(s.a, ruleFor(members.DefaultRule, 1, "a", "a"))
		s.setRule(s.b, ruleFor(members.DefaultRule, 1, "b", "b")) // The two fences leave no keeper.
		s.talk(s.sites...)
		for _, at := range s.sites {
			s.handOverAll(at)
		}
	}},

	"drop unpinned": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		s.begin(s.c, manualHost)
		s.handOverAll(s.c)
	}},

	"a drop is no loss": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		s.handOverAll(s.c)
		s.forget(s.a, s.id)
		s.talk(s.sites...)
		if state := s.state(s.c, s.id); state != catalog.StateExpiredElsewhere || len(slices.Collect(s.c.Trash.Lost(s.c.disk))) > 0 {
			s.violate("site c fetches again what it has dropped, whose state is %d", state)
		}
	}},

	"keep a lost copy": {manualHost, func(s *story) {
		s.keepAt(s.a, "b")
		s.move(s.sites...)
		only := s.backUp(s.c, manualHost)
		s.apply(s.c, func(tx kv.Tx) { s.c.Listings.Withdraw(tx, only) }) // Its disks are away.
		if !s.c.Snapshots.IsRoot(s.c.disk, only) || s.state(s.c, only) != catalog.StatePending {
			s.violate("site c lets go of what is left of the only copy")
		}
		s.apply(s.c, func(tx kv.Tx) { s.c.Listings.List(tx, only) })
	}},

	"successor elsewhere": {policyHost, func(s *story) {
		s.keepAt(s.a, "a")
		s.move(s.sites...)
		next := s.backUp(s.a, policyHost)
		s.move(s.sites...)
		s.displace(s.a, s.id, next)
		s.letGo(s.sites...)
		if s.state(s.a, s.id) != catalog.StateUnknown {
			s.violate("the trash never empties")
		}
	}},

	"parents elsewhere": {policyHost, func(s *story) {
		s.keepAt(s.a, "a")
		s.move(s.sites...)
		last := s.backUp(s.a, policyHost)
		s.move(s.sites...)
		if moved := s.backUp(s.c, policyHost); !slices.Equal(s.parents[moved], []record.ID{last}) {
			s.violate("nothing builds on the host's last snapshot before it moved")
		}
	}},
}

func TestEveryPlacementRuleIsNeeded(t *testing.T) {
	for name, rule := range catalog.PlacementRules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := func(without catalog.Rule) error {
				s := newStory(without, placementStories[name].host)
				return s.try(func() {
					placementStories[name].tell(s)
					owed := s.owed()
					s.heal()
					s.judgeAgreement()
					s.judgeKept(owed)
					s.judgePlaced()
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

func TestASiteThatIsNoKeeperWaitsForTheKeepersSuccessor(t *testing.T) {
	s := newStory(0, policyHost)
	s.keepAt(s.a, "ab")
	s.move(s.sites...)
	next := s.backUp(s.a, policyHost)
	s.displace(s.a, s.id, next)
	s.letGo(s.sites...)
	if e, _ := s.c.Snapshots.Lookup(s.c.disk, s.id); e.Released || !e.Listed() {
		t.Errorf("site c has let go of the snapshot while a keeper lacks its successor: %+v", e)
	}
}

func TestAFormerKeeperRescuesWhatTheKeepersHaveLostTheSuccessorOf(t *testing.T) {
	s := newStory(0, policyHost)
	s.keepAt(s.a, "a")
	s.move(s.sites...)
	next := s.backUp(s.a, policyHost)
	s.displace(s.a, s.id, next)
	s.letGo(s.a, s.b) // Site b releases its copy, since the keeper lists the successor.
	s.talk(s.a, s.c)
	s.release(s.c, time.Second)
	s.apply(s.a, func(tx kv.Tx) { s.a.Listings.GiveUp(tx, next) })
	s.talk(s.a, s.b)
	s.talk(s.b, s.c) // The last release comes after the loss.
	if stranded := s.b.Retrials.Stranded(s.b.disk); !slices.Equal(stranded, []record.ID{s.id}) {
		t.Errorf("site b would rescue %v, and the snapshot's state is %d", stranded, s.state(s.b, s.id))
	}
}

func TestALossShowsAtASiteThatIsNoKeeper(t *testing.T) {
	s := newStory(0, manualHost)
	s.keepAt(s.a, "a")
	s.move(s.sites...)
	lost := s.backUp(s.a, manualHost)
	s.apply(s.a, func(tx kv.Tx) { s.a.Listings.GiveUp(tx, lost) })
	s.move(s.sites...)
	unlisted, tallies := slices.Collect(s.c.Snapshots.Unlisted(s.c.disk, 0)), slices.Collect(s.c.Tallies.Unlisted(s.c.disk))
	if len(unlisted) != 1 || !unlisted[0].Lost() || unlisted[0].State != catalog.StateElsewhere || len(tallies) != 1 || len(tallies[0].Sites) > 0 {
		t.Fatalf("site c finds %+v, and counts %+v", unlisted, tallies)
	}
	if rest := slices.AppendSeq(slices.Collect(s.c.Snapshots.Pending(s.c.disk, 0)), s.c.Snapshots.Unlisted(s.c.disk, unlisted[0].Seq)); len(rest) > 0 {
		t.Errorf("site c also finds %+v", rest)
	}
}

func TestARebuildWaitsOnlyForTheSitesShare(t *testing.T) {
	s := newStory(0, manualHost)
	share := s.backUp(s.a, policyHost)
	s.setRule(s.a, ruleFor(manualHost, 1, "a", ""))
	s.move(s.sites...)
	s.rollBack(s.c, 0)
	s.settle(s.tidy, s.sites...)
	if stage := rebuild.StatusOf(s.c.Mesh, s.c.disk).Stage; stage != rebuild.Fetching {
		t.Fatalf("without its share, site c is at stage %d", stage)
	}
	s.apply(s.c, func(tx kv.Tx) { s.c.Listings.List(tx, share) })
	s.settle(s.tidy, s.sites...)
	if stage := rebuild.StatusOf(s.c.Mesh, s.c.disk).Stage; stage != rebuild.Whole {
		t.Errorf("with its share, site c is at stage %d", stage)
	}
}

func TestASiteThatStandsByReplacesARetiredKeeper(t *testing.T) {
	s := newStory(0, manualHost)
	s.setRule(s.a, ruleFor(members.DefaultRule, 2, "abc", ""))
	s.move(s.sites...)
	s.handOverAll(s.c)
	if err := s.retire(s.a, s.b); err != nil || s.state(s.c, s.id) != catalog.StateElsewhere {
		t.Fatal(err, s.state(s.c, s.id))
	}
	s.move(s.a, s.c)
	if !s.state(s.c, s.id).Visible() {
		t.Error("site c has not fetched the snapshot")
	}
}

func TestTheKeepersOfTwoRulesDoNotTakeOneMarkInTurn(t *testing.T) {
	s := newStory(0, manualHost)
	kept := map[*site]record.ID{s.a: s.id, s.b: s.backUp(s.b, policyHost)}
	s.setRule(s.a, ruleFor(manualHost, 1, "a", ""))
	s.setRule(s.a, ruleFor(policyHost, 1, "b", ""))
	s.move(s.sites...)
	for turn := range 2 {
		for _, at := range []*site{s.a, s.b} {
			before := lastRecord(at)
			s.apply(at, func(tx kv.Tx) {
				if _, err := at.Lives.Thin(tx, catalog.Thinning{Knew: ledger.Vector(tx), Kept: []record.ID{kept[at]}}); err != nil {
					t.Fatal(err)
				}
			})
			if marked := lastRecord(at) != before; marked != (turn == 0) {
				t.Errorf("in turn %d, site %s has taken a mark: %v", turn, at.Site, marked)
			}
			s.talk(s.sites...)
		}
	}
}

func TestAnExpiryThatMissedAChangeOfRuleIsInDoubt(t *testing.T) {
	s := newStory(0, policyHost)
	next := s.backUp(s.a, policyHost)
	s.move(s.sites...)
	s.keepAt(s.b, "bc")
	expireFor(s.a, s.id, next)
	s.talk(s.sites...)
	if !s.b.Retrials.InDoubt(s.b.disk, s.id) {
		t.Error("the new first keeper does not judge it again")
	}
}

func TestASiteThatIsNoKeeperDoesNotWaitForAFullOne(t *testing.T) {
	s := newStory(0, policyHost)
	s.keepAt(s.a, "ab")
	s.move(s.sites...)
	s.apply(s.b, func(tx kv.Tx) { _ = settings.Set(s.b.Log, tx, catalog.FullTopic, s.b.Site, []byte{1}) }) // The release shows whether it worked.
	s.displace(s.a, s.id, s.backUp(s.a, policyHost))
	s.talk(s.sites...)
	s.c.Trash.Tick(s.c.disk, time.Hour)
	if len(s.c.Trash.Due(s.c.disk, 0)) != 1 {
		t.Error("site c waits for a keeper that waits for room")
	}
}

func TestASiteOutsideAFenceDoesNotWaitForWhatItHasLost(t *testing.T) {
	for name, c := range map[string]struct {
		lose func(s *story)
		want catalog.State
	}{
		"with the site's state": {func(s *story) { s.rollBack(s.c, 0) }, catalog.StateElsewhere},
		"in part, so that the rest may be all there is": {func(s *story) {
			s.apply(s.c, func(tx kv.Tx) { s.c.Listings.GiveUp(tx, s.id) })
		}, catalog.StatePending},
		"from the trash": {func(s *story) {
			s.forget(s.a, s.id)
			s.talk(s.sites...)
			s.apply(s.c, func(tx kv.Tx) { s.c.Listings.GiveUp(tx, s.id) })
		}, catalog.StateExpiredElsewhere},
		"from the trash, while its disks may return": {func(s *story) {
			s.forget(s.a, s.id)
			s.talk(s.sites...)
			s.apply(s.c, func(tx kv.Tx) { s.c.Listings.Withdraw(tx, s.id) })
		}, catalog.StateRefetched},
	} {
		s := newStory(0, manualHost)
		s.setRule(s.a, ruleFor(manualHost, 2, "ab", "ab"))
		s.settle(s.tidy, s.sites...)
		c.lose(s)
		s.settle(s.tidy, s.sites...)
		if got := s.state(s.c, s.id); got != c.want {
			t.Errorf("lost %s, the snapshot's state is %d, and not %d", name, got, c.want)
		}
	}
}

func TestARebuildDoesNotWaitForASnapshotThatEveryHolderHasGivenUp(t *testing.T) {
	s := newStory(0, manualHost)
	s.apply(s.a, func(tx kv.Tx) { s.a.Listings.GiveUp(tx, s.id) })
	s.apply(s.b, func(tx kv.Tx) { s.b.Listings.Withdraw(tx, s.id) })
	s.rollBack(s.c, 0)
	s.settle(s.tidy, s.sites...)
	if stage := rebuild.StatusOf(s.c.Mesh, s.c.disk).Stage; stage != rebuild.Fetching {
		t.Fatalf("while site b awaits the rest, site c is at stage %d", stage)
	}
	s.apply(s.b, func(tx kv.Tx) { s.b.Listings.StopAwaiting(tx, s.id) })
	s.settle(s.tidy, s.sites...)
	if stage := rebuild.StatusOf(s.c.Mesh, s.c.disk).Stage; stage != rebuild.Whole || s.state(s.c, s.id) != catalog.StatePending {
		t.Errorf("site c is at stage %d, and the snapshot's state is %d", stage, s.state(s.c, s.id))
	}
}
