package gossip_test

import (
	"context"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestABackupLeavesItsSiteOnceItIsSettledOrTheDisksHaveHung(t *testing.T) {
	for name, c := range map[string]struct {
		settling, from, until time.Duration
		pulled                bool
	}{
		"pushed":             {time.Second, time.Second, 1200 * time.Millisecond, false},
		"pulled":             {time.Second, time.Second, 1200 * time.Millisecond, true},
		"pushed, disks hang": {time.Hour, 2 * time.Second, 3 * time.Second, false},
		"pulled, disks hang": {time.Hour, 2 * time.Second, 3 * time.Second, true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			m := gossiptest.Start(t, gossiptest.Options{Sites: []string{"a", "b"}, Nodes: 1, Settle: func(ctx context.Context, _ consensus.Position) error {
				wait.Sleep(ctx, c.settling)
				return ctx.Err()
			}})
			a, b := m.Sites[0], m.Sites[1]
			m.Spread(a.Commit("web", time.Now()))
			began := time.Now()
			id := a.Commit("web", began)
			for known := false; !known && time.Since(began) <= c.until; _, known = b.Lookup(id) {
				time.Sleep(10 * time.Millisecond)
				if c.pulled {
					b.Gossip(b.Leader()).CatchUp(t.Context(), []string{"a"})
				}
			}
			if took := time.Since(began); took < c.from || took > c.until {
				t.Errorf("the other site heard of the backup after %v, and not between %v and %v", took, c.from, c.until)
			}
		})
	}
}
