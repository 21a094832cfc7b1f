package status_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/test/virtual"
)

// The snapshot's record comes after many batches of others.
func TestOnlyThereIsNotZeroBeforeTheRecordsHaveArrived(t *testing.T) {
	virtual.Test(t, testOnlyThereIsNotZeroBeforeTheRecordsHaveArrived)
}

func testOnlyThereIsNotZeroBeforeTheRecordsHaveArrived(t *testing.T) {
	m := gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b"}, Nodes: 1})
	a, b := m.Sites[0], m.Sites[1]
	m.Spread(a.Commit("web", time.Now()))
	m.Cut(a, b)
	for i := range 500 {
		if err := b.Gossip(b.Leader()).Set(t.Context(), "filler", fmt.Sprint(i), make([]byte, 3000)); err != nil {
			t.Fatal(err)
		}
	}
	b.Commit("db", time.Now())
	a.Restart(0)
	n := a.Leader()
	section := status.Catalog(n.Group, a.Catalog, a.Gossip(n), expiry.New(expiry.Config{Catalog: a.Catalog, Group: n.Group, Gossip: a.Gossip(n), Mux: n.Mux}))
	m.Heal()
	a.Eventually("the snapshot's record", func() bool {
		var s api.SiteStatus
		if section(t.Context(), &s) != nil || len(s.Peers) == 0 || !s.Peers[0].InContact {
			return false
		}
		if s.Peers[0].OnlyThere == 0 {
			t.Fatalf("site b may be wiped, says %+v", s.Peers[0])
		}
		return s.Snapshots.Pending == 1
	})
}

func TestOnlyThereDoesNotCountOnASilentSite(t *testing.T) {
	virtual.Test(t, testOnlyThereDoesNotCountOnASilentSite)
}

func testOnlyThereDoesNotCountOnASilentSite(t *testing.T) {
	m := gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b", "c"}, Nodes: 1})
	a, b, c := m.Sites[0], m.Sites[1], m.Sites[2]
	id := b.Commit("db", time.Now())
	c.Copy(id)
	a.Eventually("word of both copies", func() bool {
		entry, _ := a.Lookup(id)
		return len(entry.Sites) == 2
	})
	n := a.Leader()
	section := status.Catalog(n.Group, a.Catalog, a.Gossip(n), expiry.New(expiry.Config{Catalog: a.Catalog, Group: n.Group, Gossip: a.Gossip(n), Mux: n.Mux}))
	await := func(want map[string]int64) {
		t.Helper()
		a.Eventually(fmt.Sprint(want), func() bool {
			var s api.SiteStatus
			err := section(t.Context(), &s)
			got := map[string]int64{}
			for _, p := range s.Peers {
				got[p.Site] = p.OnlyThere - p.Unread
			}
			return err == nil && maps.Equal(got, want)
		})
	}
	await(map[string]int64{"b": 0, "c": 0})
	c.Kill(0)
	await(map[string]int64{"b": 1, "c": 0})
}
