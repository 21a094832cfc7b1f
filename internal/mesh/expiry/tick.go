package expiry

import (
	"context"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

var tickNow = rpc.Method[rpc.Empty, rpc.Empty]{Path: "/v1/expiry/tick", Allow: rpc.SiteNodes, MaxBytes: 64}

// Tick has the leader bring the catalog's running time up to date.
func (e *Expiry) Tick(ctx context.Context) error {
	_, err := consensus.CallLeader(ctx, e.config.Group, e.config.Client, tickNow, &rpc.Empty{})
	return err
}

func (e *Expiry) serveTick(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
	return &rpc.Empty{}, e.tick(ctx, nil)
}
