package gossip

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// pauseMethod has a node take no records for so long. Zero ends the pause.
var pauseMethod = rpc.Method[time.Duration, rpc.Empty]{Path: "/gossip/pause", Allow: rpc.SiteNodes, Prompt: true}

// Pause asks the site's nodes to take no records from other sites until resume is called, and for limit at most.
// The senders go on offering those records. A node may miss the request, so safety must not rest on it.
func (g *Gossip) Pause(ctx context.Context, limit time.Duration) (resume func()) {
	tell := func(d time.Duration) {
		var calls sync.WaitGroup
		for _, node := range g.config.Group.Live() {
			calls.Go(func() { _, _ = consensus.CallMember(ctx, g.config.Group, g.config.Client, node, pauseMethod, &d) })
		}
		calls.Wait()
	}
	tell(limit)
	return func() { tell(0) }
}

func (g *Gossip) servePause(_ context.Context, d *time.Duration) (*rpc.Empty, error) {
	g.pausedUntil.Store(new(time.Now().Add(*d)))
	return nil, nil
}

// staysPaused waits for a pause to end, but not for so long that the sender would take the link for lost.
func (g *Gossip) staysPaused(ctx context.Context) bool {
	for began := time.Now(); ; {
		if until := g.pausedUntil.Load(); until == nil || !time.Now().Before(*until) {
			return false
		}
		if time.Since(began) >= maxGrace || !wait.Sleep(ctx, grace/10) {
			return true
		}
	}
}
