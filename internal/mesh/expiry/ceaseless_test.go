package expiry_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func commitAndForget(c *catalog.Catalog) consensus.Command[record.Key, record.ID] {
	return consensus.Command[record.Key, record.ID]{Kind: "test.churn", Apply: func(tx kv.Tx, _ consensus.Position, key *record.Key) (*record.ID, error) {
		time.Sleep(20 * time.Millisecond) // So the log always has another that waits.
		id, err := c.Listings.Commit(tx, record.Snapshot{Host: "web", Dataset: "d", Key: *key})
		if err != nil {
			return nil, err
		}
		return &id, c.Lives.Forget(tx, id)
	}}
}

func TestReleasingEndsThoughEachLookFindsMoreThatIsDue(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var expiries sync.Map
		site := gossiptest.Start(t, gossiptest.Options{
			Sites: []string{"a"}, Nodes: 3,
			Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return append(expiry.Commands(c), commitAndForget(c)) },
			Setup: func(s *gossiptest.Site, n *consensustest.Node, g *gossip.Gossip) {
				expiries.Store(n, expiry.New(expiry.Config{Catalog: s.Catalog, Group: n.Group, Gossip: g, Mux: n.Mux}))
			},
		}).Sites[0]
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		var churn sync.WaitGroup
		defer churn.Wait()
		defer cancel()
		leader := site.Leader()
		for range 3 {
			churn.Go(func() {
				for ctx.Err() == nil {
					if _, err := commitAndForget(site.Catalog).Propose(ctx, leader.Group, new(record.NewKey())); err != nil && ctx.Err() == nil {
						t.Error(err)
						return
					}
				}
			})
		}
		time.Sleep(time.Second)
		e, _ := expiries.Load(leader)
		if _, err := e.(*expiry.Expiry).ReleaseNow(ctx, true); err != nil {
			t.Error(err)
		}
	})
}
