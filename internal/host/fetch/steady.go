package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// Steady returns s for a reader that runs for days, and to which a failed read does more harm than a slow one.
// It waits while every site is away. Until lifetime ends it also asks the sites that were given up
// for the snapshot's root, so that reads return to them.
func (s *Sites) Steady(lifetime context.Context, root chunk.Name) chunk.Source {
	s.revive(lifetime, root, failover.StaleAfter)
	var waiting atomic.Bool
	return sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		for {
			data, err := s.Get(ctx, names)
			if !errors.As(err, new(awayError)) {
				waiting.Store(false)
				return data, err
			}
			if ctx.Err() == nil && !waiting.Swap(true) {
				s.warn(fmt.Errorf("%w; reads wait until a site answers", err))
			}
			if !wait.Sleep(ctx, time.Second) {
				return nil, err
			}
		}
	})
}

// revive asks the sites that were given up for the snapshot's root after each pause, until lifetime ends.
func (s *Sites) revive(lifetime context.Context, root chunk.Name, pause time.Duration) {
	for i, src := range s.sources {
		go func() {
			for wait.Sleep(lifetime, pause) {
				if s.last(i).err != nil && Announce(lifetime, src, root) == nil {
					s.note(i, outcome{at: time.Now()})
				}
			}
		}()
	}
}

// awayError is a read's failure at which a site was away that may come back with the snapshot. That may have returned by now.
type awayError struct{ error }

func (e awayError) Unwrap() error { return e.error }

func (o outcome) away() bool {
	return errors.Is(o.err, client.ErrUnreachable) || rpc.CodeOf(o.err) == rpc.DisksAway
}

// A site drops no pack that is condemned while a pin lasts, so a long reader replaces its pin after pinLife.
const pinLife, pinRetry = 5 * time.Minute, 10 * time.Second

// Hold keeps a snapshot pinned at each of the sites that lists it, until release is called.
// One pin is enough to keep it, so Hold fails only if no site grants any. Every site is tried again and again.
func Hold(ctx context.Context, sites []*client.Site, id record.ID) (release func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	var holders sync.WaitGroup
	answers := make([]chan error, len(sites))
	for i, site := range sites {
		answers[i] = make(chan error, 1)
		holders.Go(func() {
			keepPinned(ctx, func() (func(), error) { return site.PinServed(ctx, id) }, answers[i])
		})
	}
	return func() {
		cancel()
		holders.Wait()
	}, awaitSuccess(answers)
}

// awaitSuccess takes the answers in turn, and returns the first one's error if all have one.
func awaitSuccess(answers []chan error) (first error) {
	for _, answer := range answers {
		err := <-answer
		if err == nil {
			return nil
		}
		first = cmp.Or(first, err)
	}
	return first
}

// keepPinned ends each pin only once it has the next. first gets the outcome of the first try.
func keepPinned(ctx context.Context, pin func() (unpin func(), err error), first chan<- error) {
	unpin := func() {}
	for more := true; more; first = nil {
		next, err := pin()
		if first != nil {
			first <- err
		}
		pause := pinRetry
		if err == nil {
			unpin()
			unpin, pause = next, pinLife
		}
		more = wait.Sleep(ctx, pause)
	}
	unpin()
}
