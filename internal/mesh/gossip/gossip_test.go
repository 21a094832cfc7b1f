package gossip_test

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/virtual"
)

func start(t *testing.T, nodes int) (m *gossiptest.Mesh, a, b, c *gossiptest.Site) {
	m = gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b", "c"}, Nodes: nodes})
	return m, m.Sites[0], m.Sites[1], m.Sites[2]
}

func TestRelaysThroughAThirdSite(t *testing.T) {
	virtual.Test(t, testRelaysThroughAThirdSite)
}

func testRelaysThroughAThirdSite(t *testing.T) {
	m, a, _, c := start(t, 1)
	m.Spread(a.Commit("web", time.Now()))
	m.Cut(a, c)
	m.Spread(a.Commit("web", time.Now()), c.Commit("db", time.Now()))

	// Site b has no record of its own to send, so only its probe can find the gap.
	c.Copy(a.Commit("mail", time.Now()))
}

func TestBothSidesOfAPartitionAreKept(t *testing.T) {
	virtual.Test(t, testBothSidesOfAPartitionAreKept)
}

func testBothSidesOfAPartitionAreKept(t *testing.T) {
	m, a, b, c := start(t, 1)
	base := a.Commit("web", time.Now())
	m.Spread(base)
	m.Cut(a, b, c)
	left, right := a.Commit("web", time.Now(), base), b.Commit("web", time.Now(), base)
	m.Heal()
	m.Spread(left, right)
	for _, s := range m.Sites {
		s.View(func(r kv.Reader) {
			if heads := s.Catalog.Snapshots.Heads(r, "web", "default"); len(heads) != 2 {
				t.Errorf("site %s has %d heads, want two siblings", s.Catalog.Site, len(heads))
			}
		})
	}
}

func TestSurvivesLeaderChangesOnBothSides(t *testing.T) {
	virtual.Test(t, testSurvivesLeaderChangesOnBothSides)
}

func testSurvivesLeaderChangesOnBothSides(t *testing.T) {
	m, a, b, _ := start(t, 3)
	m.Spread(a.Commit("web", time.Now()))
	a.Kill(a.Leader().Index)
	b.Kill(b.Leader().Index)
	m.Spread(a.Commit("web", time.Now()), b.Commit("db", time.Now()))

	for _, n := range a.Running() {
		a.Eventually("every node sees both peers in contact", func() bool {
			contacts, _ := a.Gossip(n).LeaderContacts(t.Context())
			return len(contacts) == 2 && contacts[0].Up && contacts[1].Up
		})
	}
}

func TestARolledBackSiteLearnsWhatItSaidAndCorrectsIt(t *testing.T) {
	virtual.Test(t, testARolledBackSiteLearnsWhatItSaidAndCorrectsIt)
}

func testARolledBackSiteLearnsWhatItSaidAndCorrectsIt(t *testing.T) {
	m, a, b, _ := start(t, 1)
	old := a.CopyDisk(0)
	id := a.Commit("web", time.Now())
	m.Spread(id)

	a.SetDisk(0, old)
	a.Restart(0)
	next := a.Commit("web", time.Now())
	for _, s := range []*gossiptest.Site{a, b} {
		s.Eventually("site a is known not to list the snapshot", func() bool {
			entry, _ := s.Lookup(id)
			return slices.Equal(entry.Sites, []string{"b", "c"})
		})
	}
	m.Spread(id, next)
}

// The copies hold an entry that was never committed, and that the next leader replaced. The cold start can't tell, and applies it.
func TestCopiesOfRunningNodesDoNotForkTheLog(t *testing.T) {
	virtual.Test(t, testCopiesOfRunningNodesDoNotForkTheLog)
}

func testCopiesOfRunningNodesDoNotForkTheLog(t *testing.T) {
	m, a, b, _ := start(t, 3)
	m.Spread(a.Commit("web", time.Now()))
	deposed := a.Leader()
	a.Cut(deposed.Index)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if a.Gossip(deposed).Set(ctx, "topic", "uncommitted", []byte("value")) == nil {
		t.Fatal("a leader that is cut off committed an entry")
	}
	copies := []*vfs.MemFS{a.CopyDisk(0), a.CopyDisk(1), a.CopyDisk(2)}
	a.Kill(deposed.Index)
	a.Cut()
	a.Settle()
	replacement := a.Commit("db", time.Now())
	m.Spread(replacement)

	for i, disk := range copies {
		a.SetDisk(i, disk)
	}
	a.Restart(0, 1, 2)
	m.Spread(replacement, a.Commit("mail", time.Now()))
	b.Eventually("the sites hold the same records", func() bool {
		var ours, theirs record.Vector
		var here, there settings.Setting
		a.View(func(r kv.Reader) { ours = ledger.Vector(r); here, _ = settings.Get(r, "topic", "uncommitted") })
		b.View(func(r kv.Reader) {
			theirs = ledger.Vector(r)
			there, _ = settings.Get(r, "topic", "uncommitted")
		})
		return maps.Equal(ours, theirs) && bytes.Equal(here.Value, there.Value)
	})
}

func TestContactIsLostAndRegained(t *testing.T) {
	virtual.Test(t, testContactIsLostAndRegained)
}

func testContactIsLostAndRegained(t *testing.T) {
	m, a, b, _ := start(t, 1)
	contact := func(up bool) (c gossip.Contact) {
		a.Eventually("the contact changes", func() bool {
			contacts := a.Gossip(a.Leader()).Contacts()
			if len(contacts) > 0 {
				c = contacts[0]
			}
			return c.Site == "b" && c.Up == up
		})
		return c
	}
	first := contact(true)
	m.Cut(a, b)
	if lost := contact(false); lost.Problem == "" || lost.Since.Before(first.Since) {
		t.Errorf("lost contact is %+v, after %+v", lost, first)
	}
	healed := time.Now()
	m.Heal()
	if again := contact(true); again.Since.Before(healed) || again.Problem != "" {
		t.Errorf("regained contact is %+v, healed at %v", again, healed)
	}
}

func TestANodeWithNoRouteToAnotherSiteLearnsOfAWitnessFromItsLeader(t *testing.T) {
	virtual.Test(t, testANodeWithNoRouteToAnotherSiteLearnsOfAWitnessFromItsLeader)
}

func testANodeWithNoRouteToAnotherSiteLearnsOfAWitnessFromItsLeader(t *testing.T) {
	m, a, b, _ := start(t, 3)
	m.Spread(a.Commit("web", time.Now()))
	apart := a.Nodes[(a.Leader().Index+1)%3]
	for _, n := range b.Nodes {
		n.Mux.Guard(func(caller trust.Identity) error {
			if caller.Name == apart.Name {
				return rpc.Errorf(rpc.Unavailable, "no route")
			}
			return nil
		})
	}
	a.Commit("web", time.Now())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := apart.Group.Barrier(ctx); err != nil {
		t.Fatal(err)
	}
	if !a.Gossip(apart).AwaitWitness(ctx, []string{"b"}) {
		t.Error("it found no witness")
	}
}

func TestASiteWithOneNodeLeftIsHeardButNotCountedOn(t *testing.T) {
	virtual.Test(t, testASiteWithOneNodeLeftIsHeardButNotCountedOn)
}

func testASiteWithOneNodeLeftIsHeardButNotCountedOn(t *testing.T) {
	m := gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b"}})
	a, b := m.Sites[0], m.Sites[1]
	m.Spread(b.Commit("web", time.Now()))
	counted := func() bool { return gossip.CountedOn(a.Gossip(a.Leader()).Contacts())["b"] }
	a.Eventually("site b is in contact", counted)

	last := b.Leader().Index
	others := []int{(last + 1) % 3, (last + 2) % 3}
	b.Kill(others...)
	a.Eventually("site b is out of contact", func() bool { return !counted() })
	a.Eventually("site b is found running", func() bool {
		survey, _ := a.Gossip(a.Leader()).Survey(t.Context(), []string{"b"})
		return len(survey.Running) == 1
	})

	b.Restart(others...)
	a.Eventually("site b is in contact again", counted)
}

func TestALinkLeavesANodeThatIsCutOffFromItsSite(t *testing.T) {
	virtual.Test(t, testALinkLeavesANodeThatIsCutOffFromItsSite)
}

func testALinkLeavesANodeThatIsCutOffFromItsSite(t *testing.T) {
	m := gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b"}})
	a, b := m.Sites[0], m.Sites[1]
	m.Spread(b.Commit("web", time.Now()))
	leaderless := func(want bool) func() bool {
		return func() bool {
			contacts := a.Gossip(a.Leader()).Contacts()
			return len(contacts) == 1 && contacts[0].Up && contacts[0].Leaderless == want
		}
	}
	// A node without a leader does not answer a request that brings it a record.
	b.Eventually("the node that stays to hold all of site a's records", func() (level bool) {
		var have record.Vector
		a.View(func(r kv.Reader) {
			stage := rebuild.StatusOf(a.Catalog.Mesh, r).Stage
			_, announced := settings.Get(r, "machines/rebuilt", "a/00000000000000000000") // the last record of its start
			have, level = ledger.Vector(r), announced && (stage == rebuild.Whole || stage == rebuild.Fetching)
		})
		b.Nodes[0].Group.Look(func(r kv.Reader) { level = level && ledger.Short(r, have) == 0 })
		return level
	})
	b.Kill(1, 2)
	a.Eventually("the link is to the last node", leaderless(true))
	b.Restart(1, 2)
	b.Settle()
	b.Cut(0)
	b.Eventually("the node misses its leader", func() bool {
		_, led := b.Nodes[0].Group.Leader()
		return !led
	})
	cut := time.Now()
	a.Eventually("a node with a leader answers", func() bool {
		contacts := a.Gossip(a.Leader()).Contacts()
		return len(contacts) == 1 && contacts[0].LastLed.After(cut)
	})
	a.Eventually("site b counts", leaderless(false))
}

func TestTheLastNodeOfASiteIsDescribedAndNotItsDeadOnes(t *testing.T) {
	virtual.Test(t, testTheLastNodeOfASiteIsDescribedAndNotItsDeadOnes)
}

func testTheLastNodeOfASiteIsDescribedAndNotItsDeadOnes(t *testing.T) {
	m, a, b, _ := start(t, 3)
	m.Spread(a.Commit("web", time.Now()))
	b.Kill(0, 1)
	a.Commit("web", time.Now()) // The last node can't take this record.
	contact := func() gossip.Contact { return a.Gossip(a.Leader()).Contacts()[0].Serving() }
	a.Eventually("b to be out of contact", func() bool { return !contact().Up })
	for range 30 {
		if problem := contact().Problem; !strings.Contains(problem, "a node answers") {
			t.Fatalf("the problem is %q", problem)
		}
		time.Sleep(time.Second)
	}
}
