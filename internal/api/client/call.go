package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"meshvault/internal/rpc"
)

const (
	firstPause   = 5 * time.Millisecond
	longestPause = 250 * time.Millisecond
	// busyPause is the longest pause after a site has said that it is busy.
	busyPause = 2 * time.Second
)

var errStalled = errors.New("no node that is ready answers")

// event is news from one attempt at a call: its end, or its node's health.
type event[Resp any] struct {
	node    *node
	ended   bool
	resp    *Resp
	err     error
	healthy bool
}

// Call makes the call m at some node of s, and repeats it at others until one
// gives an answer. The method must be safe to repeat, even concurrently.
//
// A call may take any time while its node answers pings. When the node stops
// answering, the call is also made at another, and the first answer wins: the
// first attempt is not abandoned, since an overloaded node looks just the same.
// A Busy site is waited for without limit.
func Call[Req, Resp any](ctx context.Context, s *Site, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		events  = make(chan event[Resp])
		running = map[*node]bool{}
		healthy = map[*node]bool{} // running, and ready when last pinged
		trouble time.Time          // when the call first failed or stalled
		failure time.Time          // when an attempt last ended in failure
		lastErr = errStalled
		pause   = firstPause
		next    = time.NewTimer(0)
	)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-next.C:
			if len(healthy) > 0 {
				continue
			}
			if !trouble.IsZero() {
				if end, problem := s.hopeless(time.Since(trouble), lastErr); end {
					return nil, fmt.Errorf("site %s is %w: %w", s.Name, ErrUnreachable, problem)
				}
			}
			if n := s.pick(running); n != nil {
				running[n], healthy[n] = true, true
				go attempt(ctx, s, n, events, func() (*Resp, error) { return m.Call(ctx, s.rpc, n.addr, req) })
			} else {
				next.Reset(longestPause)
			}
		case e := <-events:
			if e.healthy {
				// A stall that has passed is forgotten. Failures that keep coming are not.
				if healthy[e.node] = true; time.Since(failure) > s.Timing.Patience {
					trouble = time.Time{}
				}
				continue
			}
			delete(healthy, e.node)
			limit := longestPause
			if e.ended {
				delete(running, e.node)
				lastErr, failure = e.err, time.Now()
			}
			switch {
			case ctx.Err() != nil:
				return nil, context.Cause(ctx)
			case !e.ended || e.err != nil && rpc.CodeOf(e.err) == rpc.Unavailable:
				s.suspect(e.node, e.ended)
				if trouble.IsZero() {
					trouble = time.Now()
				}
			case e.err != nil && rpc.CodeOf(e.err) == rpc.Busy:
				s.served(e.node)
				trouble, limit = time.Time{}, busyPause
			default:
				s.served(e.node)
				return e.resp, e.err
			}
			next.Reset(pause/2 + rand.N(pause))
			pause = min(2*pause, limit)
		}
	}
}

// attempt makes one call at n, and reports the node's health until it ends.
func attempt[Resp any](ctx context.Context, s *Site, n *node, events chan<- event[Resp], call func() (*Resp, error)) {
	report := func(e event[Resp]) {
		select {
		case events <- e:
		case <-ctx.Done():
		}
	}
	result := make(chan event[Resp], 1)
	go func() {
		resp, err := call()
		s.release(n)
		result <- event[Resp]{node: n, ended: true, resp: resp, err: err}
	}()

	timer := time.NewTimer(s.Timing.Check)
	defer timer.Stop()
	var p *ping
	var pinged <-chan struct{}
	var patience time.Time // for the greeting
	stalled := false
	for {
		select {
		case e := <-result:
			report(e)
			return
		case <-pinged:
			report(event[Resp]{node: n, healthy: p.ready})
			p, pinged = nil, nil
			timer.Reset(s.Timing.Check)
		case <-timer.C:
			switch {
			case !s.rpc.Greeted(n.addr): // A ping would only join the same queue.
				if patience.IsZero() {
					patience = time.Now().Add(s.stall())
				} else if !stalled && time.Now().After(patience) {
					stalled = true
					report(event[Resp]{node: n})
				}
				timer.Reset(s.Timing.Check / 4)
			case p == nil:
				p = s.ping(n)
				pinged = p.done
				timer.Reset(s.Timing.Stall)
			case s.rpc.Silent(n.addr, s.Timing.Stall):
				report(event[Resp]{node: n})
			default:
				// The ping is stuck behind data, and a second call would only add to it.
				timer.Reset(s.Timing.Check)
			}
		}
	}
}
