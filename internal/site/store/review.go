package store

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// Review has the nodes look into every shard file that they have reason to doubt.
// What they find is in the site's log when it returns, and so is Disturbed.
// Concurrent callers share one call to each node.
//
// One node may fail to answer in time. Whatever it hides, a pack that still
// seems to have a spare can be read.
func (s *Store) Review(ctx context.Context) error {
	return s.reviews.Do(ctx, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		nodes := s.Roster.View().Where(func(n *roster.Node) bool { return n.Up })
		answers := make(chan error, len(nodes))
		for _, n := range nodes {
			go func() { answers <- s.reviewAt(ctx, n) }()
		}
		var failure error
		var impatience <-chan time.Time
		for left := len(nodes); left > 0; left-- {
			if left == 1 && failure == nil {
				impatience = time.After(roster.Patience)
			}
			select {
			case <-impatience:
				return nil
			case err := <-answers:
				if err != nil && failure != nil {
					return rpc.Errorf(rpc.Busy, "two nodes could not vouch for their shards: %w", err)
				} else if err != nil {
					failure = err
				}
			}
		}
		return ctx.Err()
	})
}

func (s *Store) reviewAt(ctx context.Context, n *roster.Node) error {
	ctx, cancel := n.BindFor(ctx, 2*keeper.ReviewLimit)
	defer cancel()
	_, err := keeper.Review.Call(ctx, s.Client, n.Addr, &rpc.Empty{})
	if rpc.CodeOf(err) == rpc.Unavailable {
		return nil // It has died or is starting, so its shards are about to stop counting.
	}
	return err
}

// ReadBack reads and authenticates the stored form of chunks, without expanding
// it. Like any read, it has reported the damage that it met when it returns.
func (s *Store) ReadBack(ctx context.Context, names []chunk.Name) error {
	names, _ = distinct(names)
	var loan buffer.Loan
	defer loan.End()
	return s.fetch(ctx, names, reading{loan: &loan}, func([]*frame) error { return nil })
}
