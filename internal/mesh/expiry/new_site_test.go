package expiry_test

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteCanBeDeclaredNewAsSoonAsItAnswers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m := &mesh{t: t, Mesh: gossiptest.Start(t, gossiptest.Options{
			Sites: []string{"a", "b"}, Nodes: 1, Commands: expiry.Commands,
			Wire: func(s *gossiptest.Site, n *consensustest.Node) *gossip.Gossip {
				g := gossip.New(gossip.Config{
					Catalog: s.Catalog, Group: n.Group, Mux: n.Mux, Client: n.Client, Creds: n.Creds, Readable: func() bool { return true },
				})
				expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux})
				n.Go(func(ctx context.Context) {
					if wait.Sleep(ctx, 5*time.Second) { // The operator is quicker than the leader's first command.
						g.Run(ctx)
					}
				})
				return g
			},
		})}
		a := m.Sites[0]
		m.Sites[1].Kill(0)
		ask(m, a, api.DeclareNew, nil, "")
		a.Eventually("the site to be whole", func() (whole bool) {
			a.View(func(r kv.Reader) { whole = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Whole })
			return whole
		})
	})
}
