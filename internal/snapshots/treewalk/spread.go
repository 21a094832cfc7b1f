package treewalk

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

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

// attempts is how often work is taken up before its failure is reported. Each node that stops fails one.
const attempts = 4

// Retry calls try until it succeeds, a few times and with growing pauses.
func Retry(ctx context.Context, try func() error) (err error) {
	for i := range attempts {
		if !wait.Sleep(ctx, time.Duration(i)*500*time.Millisecond) {
			return ctx.Err()
		}
		if err = try(); err == nil {
			break
		}
	}
	return err
}
