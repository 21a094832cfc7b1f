package treewalk

import (
	"context"
	"errors"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// Lanes is how many orders a node works on at once, to hide its round trips.
const Lanes = 2

// Spread gives each order to whichever worker is free. It stops at the first error.
func Spread[Worker, Order any](ctx context.Context, workers []Worker, orders iter.Seq[Order], do func(context.Context, Worker, Order) error) error {
	free := make(chan Worker, Lanes*len(workers))
	for i := range cap(free) {
		free <- workers[i%len(workers)]
	}
	g, running := errgroup.WithContext(ctx)
	for order := range orders {
		w := <-free
		if running.Err() != nil {
			break
		}
		g.Go(func() error {
			defer func() { free <- w }()
			return do(running, w, order)
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return ctx.Err() // Some orders may not have been given.
}

// Work is taken up attempts times before its failure is reported. Attempts that end because a node
// seems to have stopped are counted apart: on an overloaded site each node may seem so in turn.
const attempts, mostStops = 4, 12

// Retry calls try until it succeeds, a few times and with growing pauses.
func Retry(ctx context.Context, try func() error) error {
	for failures, stops := 0, 0; ; {
		err := try()
		if errors.Is(err, context.Canceled) { // which is how consensus.CallMember gives up on a node
			stops++
			err = rpc.Errorf(rpc.Busy, "nodes keep ceasing to answer: %v", err)
		} else {
			failures++
		}
		if err == nil || failures == attempts || stops == mostStops {
			return err
		}
		if !wait.Sleep(ctx, time.Duration(max(failures, 1))*500*time.Millisecond) {
			return ctx.Err()
		}
	}
}
