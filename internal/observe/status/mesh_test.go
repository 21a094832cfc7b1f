package status_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/observe/status"
)

// The snapshot's record comes after many batches of others.
func TestOnlyThereIsNotZeroBeforeTheRecordsHaveArrived(t *testing.T) {
	t.Parallel()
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
