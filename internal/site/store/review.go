package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/wait"
)

// reviews shares one kind of review among concurrent callers.
type reviews struct {
	rounds wait.Rounds
	// heard has the nodes that answered in the last round that succeeded.
	heard atomic.Pointer[map[uint64]bool]
}

// Review has the nodes look into every shard file that they have reason to suspect.
// What they find is in the site's log when it returns, and so is Disturbed.
// Concurrent callers share one call to each node.
//
// One node may fail to answer in time. Whatever it hides, a pack that still
// seems to have a spare can be read.
func (h *Health) Review(ctx context.Context) error {
	_, err := h.review(ctx, &h.quickReviews, roster.Patience)
	return err
}

// Witnesses is Review for one who will rely on the nodes. It returns a picture in which only those
// that answered are up. It waits for a slow one if the picture would be enough only with it.
func (h *Health) Witnesses(ctx context.Context, enough func(*roster.View) bool) (*roster.View, error) {
	v, err := h.review(ctx, &h.quickReviews, roster.Patience)
	if err != nil || enough(v) || !enough(h.roster.View()) {
		return v, err
	}
	return h.review(ctx, &h.patientReviews, 2*keeper.ReviewLimit)
}

func (h *Health) review(ctx context.Context, shared *reviews, patience time.Duration) (*roster.View, error) {
	err := shared.rounds.Do(ctx, func() error {
		heard, err := h.askForReviews(ctx, patience)
		if err == nil {
			shared.heard.Store(&heard)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return h.roster.View().Only(*shared.heard.Load()), nil
}

// askForReviews returns the nodes that have made theirs. The last one gets only so much patience.
func (h *Health) askForReviews(ctx context.Context, patience time.Duration) (heard map[uint64]bool, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node uint64
		err  error
	}
	nodes := h.roster.View().Where(func(n *roster.Node) bool { return n.Up })
	answers := make(chan answer, len(nodes))
	for _, n := range nodes {
		go func() {
			ctx, cancel := n.BindFor(ctx, 2*keeper.ReviewLimit)
			defer cancel()
			_, err := keeper.Review.Call(ctx, h.client, n.Addr, &rpc.Empty{})
			answers <- answer{n.ID, err}
		}()
	}
	heard = map[uint64]bool{}
	var impatience <-chan time.Time
	for left := len(nodes); left > 0; left-- {
		if left == 1 && failure == nil {
			impatience = time.After(patience)
		}
		select {
		case <-impatience:
			return heard, nil
		case a := <-answers:
			switch {
			case a.err == nil:
				heard[a.node] = true
			case rpc.CodeOf(a.err) == rpc.Unavailable: // It has died or is starting.
				h.roster.PollNow(a.node)
			case failure != nil:
				return nil, rpc.Errorf(rpc.Busy, "two nodes could not vouch for their shards: %w", a.err)
			default:
				failure = a.err
			}
		}
	}
	return heard, ctx.Err()
}
