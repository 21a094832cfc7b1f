package expiry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARetiredSiteIsNotDismissedForTheCopyOfASilentOne(t *testing.T) {
	virtual.Test(t, testARetiredSiteIsNotDismissedForTheCopyOfASilentOne)
}

func testARetiredSiteIsNotDismissedForTheCopyOfASilentOne(t *testing.T) {
	expectRetiredSiteNeeded(t, 1, 0)
}

func TestARetiredSiteIsNotDismissedForTheCopyOfOneWithoutAMajority(t *testing.T) {
	virtual.Test(t, testARetiredSiteIsNotDismissedForTheCopyOfOneWithoutAMajority)
}

func testARetiredSiteIsNotDismissedForTheCopyOfOneWithoutAMajority(t *testing.T) {
	expectRetiredSiteNeeded(t, 3, 0, 1)
}

// expectRetiredSiteNeeded kills nodes of the only member that has a retired site's snapshots.
func expectRetiredSiteNeeded(t *testing.T, nodes int, killed ...int) {
	m := startNodes(t, nodes, map[string]time.Duration{"a": time.Hour, "b": time.Hour, "c": time.Hour}, "a", "b", "c")
	live, trashed := m.b.Commit("db", time.Now()), m.b.Commit("web", time.Now())
	m.c.Copy(live, trashed)
	ask(m, m.b, api.Forget, ids(trashed), "")
	m.a.Eventually("word of all the copies", func() bool {
		one, _ := m.a.Lookup(live)
		other, _ := m.a.Lookup(trashed)
		return len(one.Sites) == 2 && len(other.Sites) == 2 && other.Expired()
	})
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"b"}, Force: true}, "")
	await := func(what string, want int) {
		t.Helper()
		m.a.Eventually(what, func() bool {
			lost, err := api.Lost.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, nil)
			return err == nil && len(lost.Running) == 1 && len(lost.Snapshots) == want
		})
	}
	await("c's copies count", 0)
	// A node without a leader goes on answering only while no record is on its way to it.
	m.c.Eventually("all nodes to have the same records", func() bool {
		vectors := map[string]bool{}
		for range 2 {
			for _, s := range m.Sites {
				for _, n := range s.Nodes {
					n.Group.Look(func(r kv.Reader) { vectors[fmt.Sprint(ledger.Vector(r))] = true })
				}
			}
			time.Sleep(time.Second)
		}
		return len(vectors) == 1
	})
	m.c.Kill(killed...)
	await("b is needed for both", 2)

	e, _ := m.expiries.Load(m.a)
	m.a.Eventually("both to count as only at b, unless c counts", func() bool {
		var short expiry.Shortfall
		m.a.View(func(r kv.Reader) { short = e.(*expiry.Expiry).Shortfall(r) })
		alone, withC := catalog.Counted{"b": true}, catalog.Counted{"b": true, "c": true}
		return short.Elsewhere.OnlyAt("b", alone) == 1 && short.TrashElsewhere.OnlyAt("b", alone) == 1 &&
			short.Elsewhere.OnlyAt("b", withC) == 0 && short.Elsewhere.OnlyAt("c", withC) == 1
	})
}
