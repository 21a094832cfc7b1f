package expiry_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/upgrade"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/virtual"
)

// startUpgrading runs three sites that turn on the latest format, and keep their trash for a day.
func startUpgrading(t *testing.T) *mesh {
	m := &mesh{t: t}
	m.Mesh = gossiptest.Start(t, gossiptest.Options{
		Sites: []string{"a", "b", "c"}, Nodes: 1,
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand {
			return append(expiry.Commands(c), upgrade.Commands(c)...)
		},
		Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			e := expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux, Client: n.Client, Trash: 24 * time.Hour})
			m.expiries.Store(s, e)
			n.Go(e.Run)
			n.Go(upgrade.Service{Group: n.Group, Catalog: s.Catalog, Log: slog.New(slog.DiscardHandler)}.Run)
		},
	})
	m.a, m.b, m.c = m.Sites[0], m.Sites[1], m.Sites[2]
	return m
}

// setLockingPolicy sets one at site a, as package retention does.
func (m *mesh) setLockingPolicy() {
	e, _ := m.expiries.Load(m.a)
	if err := e.(*expiry.Expiry).Tick(m.t.Context()); err != nil {
		m.t.Fatal(err)
	}
	err := m.a.Gossip(m.a.Leader()).Assign(m.t.Context(), settings.Assignment{
		Topic: catalog.PolicyTopic, Name: "p", Value: []byte(`{"hosts": ["*"], "lock_s": 864000}`),
		Retains: true, Causal: true, CausalOnly: true, Date: time.Now().UnixMilli(),
	})
	if err != nil {
		m.t.Fatal(err)
	}
}

func TestALockingPolicyBringsBackOnlyWhatWasMadeAfterIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { testWhatALockingPolicyBringsBack(t, false) })
}

func TestALockingPolicyWhoseAgeIsUnknownBringsBackAll(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { testWhatALockingPolicyBringsBack(t, true) })
}

func testWhatALockingPolicyBringsBack(t *testing.T, restart bool) {
	m := startUpgrading(t)
	for _, s := range m.Sites {
		s.Eventually("the latest format is on", func() (on bool) {
			s.View(func(r kv.Reader) { on = formats.BetweenSites(r) == version.Latest })
			return on
		})
	}
	m.snapshot()
	m.Cut(m.b, m.a, m.c)
	slow := func() record.ID { return m.b.Commit("web", time.Now().Add(-2*time.Hour)) }
	early := slow()
	time.Sleep(7 * time.Minute)
	forgottenBefore := slow()
	ask(m, m.b, api.Forget, ids(forgottenBefore), "")
	time.Sleep(3 * time.Second)
	m.setLockingPolicy()
	later := slow()
	ask(m, m.b, api.Forget, ids(early, later), "")
	if restart { // Its running time then lacks the time for which it was down.
		m.a.Kill(0)
		time.Sleep(time.Minute)
		m.a.Boot(0)
	}
	time.Sleep(time.Minute)
	m.Heal()
	for _, s := range m.Sites {
		for id, back := range map[record.ID]bool{early: restart, forgottenBefore: restart, later: true} {
			s.Eventually("the policy has settled "+id.Short(), func() (settled bool) {
				e, known := s.Lookup(id)
				s.View(func(r kv.Reader) { settled = len(s.Catalog.Lives.AgeQuestions(r)) == 0 })
				return known && settled && e.Expired() != back && e.LockedUntil.IsZero() != back
			})
		}
	}
	time.Sleep(time.Minute)
	if e, _ := m.a.Lookup(early); e.Expired() == restart {
		t.Errorf("after a restart: %t, the early snapshot has expired: %t", restart, e.Expired())
	}
}
