package drill

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// losing returns the fault in which a node loses some of its packets.
func losing(loss mesh.Loss) func(*lane, context.Context) error {
	return func(l *lane, ctx context.Context) error {
		node := l.victim(ctx)
		return l.take(ctx, step{
			Event:  on(node, checker.NodeHurt),
			hold:   l.outage() + 2*time.Second,
			strike: func() error { return node.Lose(ctx, loss) },
			undo:   func() error { return node.StopLosing(ctx) },
		})
	}
}

// stutter lets a node run only for moments, as on a machine that swaps.
func (l *lane) stutter(ctx context.Context) error {
	node, pause := l.victim(ctx), between(l.rng, 250*time.Millisecond, 950*time.Millisecond)
	stuttering, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	undo := func() error { stop(); running.Wait(); return nil }
	defer stop()
	strike := func() error {
		running.Go(func() {
			for sleep(stuttering, 20*time.Millisecond) {
				node.Pause()
				sleep(stuttering, pause)
				node.Resume()
			}
		})
		return nil
	}
	return l.take(ctx, step{Event: on(node, checker.NodeDown), hold: l.outage() + 2*time.Second, strike: strike, undo: undo})
}
