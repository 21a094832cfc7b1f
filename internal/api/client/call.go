package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

const (
	firstPause   = 5 * time.Millisecond
	longestPause = 250 * time.Millisecond
	// busyPause is the longest pause after a site has said that it is busy.
	busyPause = 2 * time.Second
)

var (
	errStalled  = errors.New("no node that is ready answers")
	errBypassed = errors.New("no node accepts a connection")
)

// Call makes the call m at some node of s, and repeats it at others until one
// gives an answer. The method must be safe to repeat, even concurrently.
//
// A call may take any time while its node sends heartbeats. When those stop, or say
// that the node can't serve, the call is also made at another, and the first answer
// wins: the first attempt is not abandoned, since an overloaded node looks just the same.
// A Busy site is waited for without limit.
func Call[Req, Resp any](ctx context.Context, s *Site, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	return invoke(ctx, newCall(s, func(time.Duration) {}), m, req)
}

// Send is Call for a large request. It calls lineFree whenever an attempt has stopped using the
// line: with the time that the bytes took if they have all arrived, and else with zero.
// Nothing reads the request any more when it returns.
func Send[Req, Resp any](ctx context.Context, s *Site, m rpc.Method[Req, Resp], req *Req, lineFree func(took time.Duration)) (*Resp, error) {
	c := newCall(s, lineFree)
	defer c.invoking.Wait()
	return invoke(ctx, c, m, req)
}

type preferredKey struct{}

// Preferring returns a context whose calls go to the node at addr first, if the site has one there that seems well.
func Preferring(ctx context.Context, addr string) context.Context {
	return context.WithValue(ctx, preferredKey{}, addr)
}

func newCall(s *Site, lineFree func(time.Duration)) *call {
	return &call{
		site: s, lineFree: lineFree, events: make(chan event), lastErr: errStalled, pause: firstPause,
		running: map[*node]*attempt{}, unanswered: map[*node]int{},
	}
}

func invoke[Req, Resp any](ctx context.Context, c *call, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := c.site
	c.invoke = func(ctx context.Context, addr string) (any, error) { return m.Call(ctx, s.rpc, addr, req) }
	resp, err := c.run(ctx)
	for n, attempts := range c.unanswered {
		if c.answered && attempts > 0 && changesSite(m) {
			s.unsettled.Store(n.addr, true)
		}
	}
	if err != nil {
		return nil, err
	}
	return resp.(*Resp), nil
}

// call is the state of one Call, which only run's goroutine changes.
type call struct {
	site     *Site
	invoke   func(ctx context.Context, addr string) (any, error)
	lineFree func(time.Duration)
	events   chan event
	// invoking counts the attempts that may read the request.
	invoking sync.WaitGroup

	running map[*node]*attempt
	trouble time.Time // when the call first failed or stalled
	failure time.Time // when an attempt last ended in failure
	lastErr error
	pause   time.Duration
	// nodesDown is a node's word that too many of the site's nodes are down for this call.
	nodesDown error
	// answered says that a node has had the last word, and unanswered counts the attempts whose outcome is unknown.
	answered   bool
	unanswered map[*node]int
	// retired is a node's word that the site is not to be used. That may be one of the site's old
	// machines, so the other addresses are tried for as long as an election takes.
	retired error
	// passed has the nodes that have said so, and those that have refused the connection since.
	passed []*node
}

func (c *call) run(ctx context.Context) (any, error) {
	bypassed := c.site.raceFallbacks(ctx)
	next := time.NewTimer(0)
	defer next.Stop()
	var look <-chan time.Time
	for {
		if look == nil && !c.trouble.IsZero() && len(c.site.Others) > 0 {
			look = time.After(c.site.Timing.Check)
		}
		select {
		case <-look:
			if err := c.site.silent(ctx); err != nil {
				return nil, c.site.unreachable(err)
			}
			look = nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-bypassed:
			return nil, cmp.Or(c.retired, c.site.unreachable(errBypassed))
		case <-next.C:
			if c.hopeful() {
				continue
			}
			if err := c.verdict(c.site.timing(ctx)); err != nil {
				return nil, err
			}
			if !c.start(ctx) {
				if len(c.running) == 0 {
					return nil, c.retired // Every node has been passed.
				}
				next.Reset(longestPause)
			}
		case e := <-c.events:
			if rpc.CodeOf(e.err) == rpc.NodesDown {
				e.err = rpc.Errorf(rpc.Unavailable, "%v", e.err)
				c.nodesDown = e.err
			}
			code := rpc.CodeOf(e.err)
			if e.ended && code != rpc.Unavailable {
				c.unanswered[e.attempt.node]--
			}
			switch {
			case ctx.Err() != nil:
				return nil, context.Cause(ctx)
			case c.running[e.attempt.node] != e.attempt: // It was withdrawn.
			case e.ended && code == rpc.Retired:
				c.retired, c.passed = e.err, append(c.passed, e.attempt.node)
				delete(c.running, e.attempt.node)
				c.lineFree(0)
				c.site.noteRetired(e.attempt.node)
				next.Reset(0)
			case e.ended && code != rpc.Unavailable && code != rpc.Busy:
				c.answered = true
				c.site.served(e.attempt.node)
				return e.resp, e.err
			case e.healthy:
				c.recovered(e.attempt)
			default:
				next.Reset(c.setback(e))
			}
		}
	}
}

// verdict returns the call's error, once it has been in trouble for too long.
func (c *call) verdict(timing Timing) error {
	if c.trouble.IsZero() {
		return nil
	}
	if c.retired != nil && time.Since(c.trouble) > timing.Outage {
		return c.retired
	}
	if c.nodesDown != nil && time.Since(c.trouble) > timing.Outage {
		return c.site.unreachable(c.nodesDown)
	}
	if end, problem := c.site.hopeless(timing, time.Since(c.trouble), c.lastErr); end {
		return cmp.Or(c.retired, c.site.unreachable(problem))
	}
	return nil
}

func (s *Site) unreachable(why error) error {
	return fmt.Errorf("site %s is %w: %w", s.Name, ErrUnreachable, why)
}

// hopeful reports whether an attempt is running at a node that seems well.
func (c *call) hopeful() bool {
	for _, a := range c.running {
		if !a.stalled {
			return true
		}
	}
	return false
}

// start makes an attempt at one more node, if any is left.
func (c *call) start(ctx context.Context) bool {
	preferred, _ := ctx.Value(preferredKey{}).(string)
	n := c.site.pick(preferred, func(n *node) bool { return c.running[n] != nil || slices.Contains(c.passed, n) })
	if n == nil {
		return false
	}
	ctx, withdraw := context.WithCancel(ctx)
	a := &attempt{call: c, node: n, began: time.Now(), withdraw: withdraw}
	c.running[n] = a
	c.unanswered[n]++
	c.invoking.Add(1)
	go a.run(ctx)
	return true
}

// recovered takes a stall that has passed. Later attempts whose request is still on its
// way are withdrawn, since on a full line they are what would cause the next.
func (c *call) recovered(a *attempt) {
	a.stalled = false
	for n, other := range c.running {
		if other.began.After(a.began) && !other.delivered.Load() {
			other.withdraw()
			delete(c.running, n)
		}
	}
	if time.Since(c.failure) > c.site.Timing.Patience { // Failures that keep coming are not forgotten.
		c.trouble = time.Time{}
	}
}

// setback takes a stall or a failure, and returns how long to wait before the next attempt.
func (c *call) setback(e event) time.Duration {
	n, limit := e.attempt.node, longestPause
	e.attempt.stalled = true
	c.lineFree(0)
	if e.ended {
		delete(c.running, n)
		c.lastErr, c.failure = e.err, time.Now()
		if c.retired != nil && refusesConnections(e.err) {
			c.passed = append(c.passed, n)
		}
	}
	if rpc.CodeOf(e.err) == rpc.Busy {
		c.site.served(n)
		c.trouble, limit = time.Time{}, busyPause
	} else {
		c.site.suspect(n, e.ended)
		c.site.noteUnanswered(e.attempt.began, !e.ended && e.attempt.sent.Load())
		if c.trouble.IsZero() {
			c.trouble = time.Now()
		}
	}
	pause := c.pause/2 + rand.N(c.pause)
	c.pause = min(2*c.pause, limit)
	return pause
}
