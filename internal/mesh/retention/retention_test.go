package retention_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/mesh/upgrade"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

func start(t *testing.T) *gossiptest.Mesh { return startSites(t, false) }

// startSites starts two sites whose trash period is zero, with the floor off. With run, their leaders do retention's background work.
func startSites(t *testing.T, run bool) *gossiptest.Mesh {
	m := gossiptest.Start(t, gossiptest.Options{
		Loopback: true,
		Sites:    []string{"a", "b"}, Nodes: 1,
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand {
			return slices.Concat(expiry.Commands(c), retention.Commands(c), upgrade.Commands(c))
		},
		Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
			trash := expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux, Client: n.Client})
			n.Go(trash.Run)
			n.Go(upgrade.Service{Group: n.Group, Catalog: s.Catalog, Log: slog.New(slog.DiscardHandler)}.Run)
			policies := retention.New(retention.Config{
				Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux,
				Tick:     trash.Tick,
				Witness:  func(context.Context) (*api.Kept, error) { return &api.Kept{}, nil },
				Register: func(kv.Reader, string) retention.Enrolment { return retention.Enrolment{} },
			})
			if run {
				n.Go(policies.Run)
			}
		},
	})
	a := m.Sites[0]
	a.Eventually("the floor is off", func() bool {
		_, err := api.TurnFloorOff.Call(t.Context(), m.Client(m.Node("a", "kit"), rpc.Options{}), a.Leader().Addr, &api.FloorRequest{Hosts: "*"})
		return err == nil
	})
	return m
}

// exchangeAll waits until each site has every record that any has now.
func exchangeAll(m *gossiptest.Mesh) {
	all := record.Vector{}
	for _, s := range m.Sites {
		s.View(func(r kv.Reader) { all.Merge(ledger.Vector(r)) })
	}
	for _, s := range m.Sites {
		s.Eventually("the site has every record", func() (has bool) {
			s.View(func(r kv.Reader) { has = ledger.Vector(r).Covers(all) })
			return has
		})
	}
}

func TestAPolicySetAtOneSiteThinsTheDatasetAtAll(t *testing.T) {
	m := start(t)
	a, b := m.Sites[0], m.Sites[1]
	line := []record.ID{a.Commit("web-1", time.Now())}
	for range 4 {
		line = append(line, a.Commit("web-1", time.Now(), line[len(line)-1]))
	}
	other := a.Commit("db", time.Now())
	m.Spread(append(line, other, a.Commit("db", time.Now(), other))...)

	ctx, admin := t.Context(), m.Client(m.Admin(), rpc.Options{})
	policy := api.Policy{Name: "web", Hosts: []string{"web-*"}, Keep: map[api.Period]int{api.Last: 2}}
	for _, mistype := range []func(*api.Policy){
		func(p *api.Policy) { p.Hosts = []string{"wbe-*"} },
		func(p *api.Policy) { p.ExceptHosts = []string{"web1"} },
		func(p *api.Policy) { p.Datasets = []string{"dflt"} },
		func(p *api.Policy) { p.Tags = [][]string{{"keep"}} },
	} {
		req := &api.SetPolicyRequest{Policy: policy}
		mistype(&req.Policy)
		if _, err := api.SetPolicy.Call(ctx, admin, b.Leader().Addr, req); rpc.CodeOf(err) != rpc.Invalid {
			t.Errorf("setting %+v: %v", req.Policy, err)
		}
	}

	set := &api.SetPolicyRequest{Policy: policy}
	if plan, err := api.PlanPolicies.Call(ctx, admin, a.Leader().Addr, &api.PlanRequest{With: set}); err != nil || len(plan.Verdicts) != len(line) {
		t.Fatalf("the dry run gave %+v, %v", plan, err)
	}
	if entry, _ := a.Lookup(line[0]); !entry.Visible() {
		t.Fatal("the dry run expired a snapshot")
	}
	if _, err := api.SetPolicy.Call(ctx, admin, b.Leader().Addr, set); err != nil {
		t.Fatal(err)
	}
	a.Eventually("site a applies the policy", func() bool {
		plan, err := api.ApplyPolicies.Call(ctx, admin, a.Leader().Addr, nil)
		return err == nil && len(plan.Verdicts) > 0
	})
	b.Eventually("site b has freed three snapshots and no more", func() (done bool) {
		b.View(func(r kv.Reader) {
			counts := b.Catalog.Snapshots.Counts(r)
			done = counts.Visible == 4 && counts.Trashed == 0
		})
		return done
	})
	for i, id := range line {
		if _, kept := b.Lookup(id); kept != (i >= 3) {
			t.Errorf("snapshot %d: kept is %v", i, kept)
		}
	}
}

func TestChangesMadeApartKeepWhatEitherWould(t *testing.T) {
	m := start(t)
	a, b := m.Sites[0], m.Sites[1]
	line := []record.ID{a.Commit("web", time.Now())}
	for range 4 {
		line = append(line, a.Commit("web", time.Now(), line[len(line)-1]))
	}
	m.Spread(line...)
	ctx, admin := t.Context(), m.Client(m.Admin(), rpc.Options{})
	change := func(s *gossiptest.Site, host string, last int) {
		t.Helper()
		var err error
		if host == "" {
			_, err = api.RemovePolicy.Call(ctx, admin, s.Leader().Addr, &api.PolicyName{Name: "p"})
		} else {
			policy := api.Policy{Name: "p", Hosts: []string{host}, Keep: map[api.Period]int{api.Last: last}}
			_, err = api.SetPolicy.Call(ctx, admin, s.Leader().Addr, &api.SetPolicyRequest{Policy: policy, Force: true})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	keepsAll := func(disputes int) {
		t.Helper()
		exchangeAll(m) // The first of b's changes already makes a dispute, but the next change must replace the last.
		for _, s := range m.Sites {
			s.Eventually("the sites agree on the policy", func() bool {
				all, err := api.ListPolicies.Call(ctx, admin, s.Leader().Addr, nil)
				return err == nil && len(all.Policies) > 0 && len(all.Disputed) == disputes
			})
		}
		plan, err := api.PlanPolicies.Call(ctx, admin, b.Leader().Addr, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(slices.DeleteFunc(plan.Verdicts, func(v api.Verdict) bool { return v.Keep })); got > 0 {
			t.Errorf("%d snapshots would expire", got)
		}
	}
	// Site a alone applies policies by itself, and never has the short one alone.
	for _, host := range []string{"web", "db", ""} {
		change(a, "web", 5)
		keepsAll(0)
		m.Cut(a, b)
		change(a, host, 100)
		for range 5 { // so that b's clock is the higher
			change(b, "web", 1)
		}
		m.Heal()
		keepsAll(1)
	}
}
