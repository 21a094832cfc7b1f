package statecopy

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// prepareMethod has the leader begin the first half of a round, and does not wait for it.
var prepareMethod = rpc.Method[rpc.Empty, rpc.Empty]{Path: "/store/state/prepare", Allow: rpc.SiteNodes, Prompt: true}

// Prepare starts to move the site's shards from flash, for a caller that will soon settle something which names them.
// That round then has only the copies to save. It only saves time, and settles nothing.
func (c *Copies) Prepare(ctx context.Context) {
	if leader, ok := c.Group.Leader(); ok && c.OnDisks() {
		ctx, cancel := context.WithTimeout(ctx, roster.Patience)
		defer cancel()
		_, _ = consensus.CallMember(ctx, c.Group, c.Client, leader, prepareMethod, &rpc.Empty{})
	}
}

// prepare does nothing while the disks need rests. The next round then comes soon enough.
func (c *Copies) prepare(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
	r := &c.rounds
	r.mu.Lock()
	busy := time.Since(r.rested) < lag
	r.mu.Unlock()
	if busy || r.preparing.Load() >= crowd {
		return &rpc.Empty{}, nil
	}
	r.preparing.Add(1)
	go func() {
		defer r.preparing.Add(-1)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lag)
		defer cancel()
		ask(ctx, c, destageMethod, new(roster.Laggards), c.Roster.View().Where(func(n *roster.Node) bool { return n.Up }), c.Group.Applied())
	}()
	return &rpc.Empty{}, nil
}
