package gossip_test

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestASiteThatIsSlowToStoreRecordsStaysInContact(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m := gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b"}, Commands: func(*catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{toil} }})
		a, b := m.Sites[0], m.Sites[1]
		links, busy := a.Gossip(a.Leader()), b.Leader()
		a.Eventually("contact", func() bool { return links.InContact("b") })
		time.Sleep(5 * time.Second)
		busy.Go(func(ctx context.Context) { _, _ = toil.Propose(ctx, busy.Group, new(30*time.Second)) })
		last := a.Commit("h", time.Now())
		for second := range 25 {
			time.Sleep(time.Second)
			if !links.InContact("b") {
				t.Fatalf("after %d s: %+v", second, links.Contacts())
			}
		}
		b.Eventually("the records to arrive", func() bool {
			_, known := b.Lookup(last)
			return known
		})
	})
}
