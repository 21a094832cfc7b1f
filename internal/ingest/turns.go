package ingest

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// mostChecks bounds the commits that a node checks at once. Hosts choose nodes at random, so the slowest
// node would otherwise gather nearly all commits, and their manifests would push each other out of its cache.
const mostChecks = 24

// boundChecks applies mostChecks, which limits the memory that commits take on one node.
// It is off, because the bound made no night shorter, and a small backup may wait behind large ones.
// Turn it on if a slow node's commits take it past its memory. See journal/full-counts.md.
const boundChecks = false

var errNoTurn = rpc.Errorf(rpc.Busy, "the node is checking too many backups; try again")

// checkInTurn sends the host on to another node, if its turn does not come soon.
func (in *Service) checkInTurn(ctx context.Context, c gate.Check) (*gate.Proof, error) {
	if !boundChecks {
		return in.Gate.Check(ctx, c)
	}
	select {
	case in.checking <- struct{}{}:
		defer func() { <-in.checking }()
		return in.Gate.Check(ctx, c)
	case <-time.After(roster.Patience):
		return nil, errNoTurn
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
