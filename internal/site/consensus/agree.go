package consensus

import (
	"context"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// ErrDisputed refuses an Irreversible command of a node whose state is not that of most voters.
// The next comparison of checksums replaces the wrong state.
var ErrDisputed = rpc.Errorf(rpc.Unavailable, "this node's copy of the site's state differs from the others', so it deletes nothing until that is repaired")

// digestMethod returns the callee's digest at a position, or one at another position if it does not know that.
var digestMethod = rpc.Method[digestRequest, digest]{Path: "/consensus/digest", Allow: rpc.SiteNodes, MaxBytes: 1 << 10}

type digestRequest struct{ At Position }

func (g *Group) serveDigest(ctx context.Context, req *digestRequest) (*digest, error) {
	if err := g.Wait(ctx, req.At); err != nil {
		return nil, err
	}
	return new(g.disk.digests.at(req.At)), nil
}

// confirmState returns once a majority of the voters has been seen to hold the same state as this node.
func (g *Group) confirmState(ctx context.Context) error {
	for {
		if _, err := g.Barrier(ctx); err != nil {
			return err
		}
		if agreed, err := g.pollVoters(ctx, g.disk.digests.latest()); agreed || err != nil {
			return err
		}
		wait.Sleep(ctx, minProbeGap)
	}
}

// opinion is what a voter says of another member's state.
type opinion int

const (
	unsure opinion = iota
	agrees
	disagrees
)

// pollVoters returns false and no error if too few voters can tell yet.
func (g *Group) pollVoters(ctx context.Context, own digest) (agreed bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := g.membership().voters()
	opinions := make(chan opinion, len(voters))
	for _, m := range voters {
		go func() { opinions <- g.askVoter(ctx, m, own) }()
	}
	counts := map[opinion]int{}
	for range voters {
		if counts[<-opinions]++; counts[agrees] >= quorum(len(voters)) {
			return true, nil
		}
	}
	if counts[disagrees] > 0 {
		return false, ErrDisputed
	}
	return false, nil
}

func (g *Group) askVoter(ctx context.Context, m Member, own digest) opinion {
	if m.Name == g.cfg.Self.Name {
		return agrees
	}
	theirs, err := call(ctx, g.cfg.Client, digestMethod, m.Addr, &digestRequest{own.At})
	switch {
	case err != nil || theirs.At != own.At:
		return unsure
	case *theirs != own:
		return disagrees
	}
	return agrees
}
