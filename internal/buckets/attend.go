package buckets

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// A node withdraws the writes whose clients have left. A write without a position, at a site that still has nodes of release 0.5, needs
// that look to be recent. So the node reads its leader's clock first, and the leader sends back a request whose reading has grown old.

const (
	// A node uses a reading for readingLife, and the leader takes a request for leeway after that reading.
	// The leeway doubles each time that a request is sent back, so that a slow one gets through.
	readingLife, leeway = 250 * time.Millisecond, time.Second
	// longestWait is how long a small write without a position waits for a client whose hanging up may have been lost. Most wait for a minute.
	longestWait = 50 * time.Second
)

var (
	readClock = rpc.Method[rpc.Empty, reading]{Path: "/buckets/clock", Allow: rpc.SiteNodes, Prompt: true}

	errWithdrawn = s3err.Overloaded.Withf("The request has waited for too long. Try again.")
)

// reading is a moment in one leader's term.
type reading struct {
	Term  uint64
	After time.Duration
}

// ownReading is a reading, and when this node asked for it.
type ownReading struct {
	reading
	asked time.Time
}

func (s *Store) serveClock(context.Context, *rpc.Empty) (*reading, error) {
	t := s.term.Load()
	if t == nil || t.ctx.Err() != nil {
		return nil, consensus.ErrNotLeading
	}
	return &reading{t.id, time.Since(t.began)}, nil
}

// isLate reports whether a request's clients may have left since its node looked.
func (s *Store) isLate(req *request) bool {
	t := s.term.Load()
	return req.Leeway > 0 && t != nil && t.ctx.Err() == nil && (req.Seen.Term != t.id || time.Since(t.began) > req.Seen.After+req.Leeway)
}

// unlessStranded returns a context that ends with ctx, which must end, or with a 503 once other nodes can serve and this one can't.
// A write that ends so is one that its client has given up: it is withdrawn if there is still time, and else judged by its position.
func (s *Store) unlessStranded(ctx context.Context) context.Context {
	ctx, refuse := context.WithCancelCause(ctx)
	s.Group.OnceStranded(ctx, func(why string) {
		refuse(s3err.Rebuilding.Withf("This node cannot serve, so try another: %s", why))
	})
	return ctx
}

// hasLeft reports whether a call's client no longer waits for it.
func (c *call) hasLeft() bool {
	if a, expected := c.client.Value(arrivalKey{}).(*arrival); expected && rpc.HasLeft(a.client) {
		return true
	}
	return rpc.HasLeft(c.client) || c.position.Number == 0 && !c.queued.IsZero() && time.Since(c.queued) > longestWait
}

// askAttended has the leader decide the request of some calls, without the orders of those whose clients have left.
func (s *Store) askAttended(ctx context.Context, req request, calls []*call) (*reply, error) {
	for tries := 0; ; tries++ {
		if slices.ContainsFunc(calls, func(c *call) bool { return c.position.Number == 0 }) && s.Group.Format() >= 5 {
			seen := s.reading.Load()
			if seen == nil || tries > 0 || time.Since(seen.asked) > readingLife {
				asked := time.Now()
				now, err := consensus.CallLeader(ctx, s.Group, s.Client, readClock, &rpc.Empty{})
				if err != nil {
					return nil, err
				}
				seen = &ownReading{*now, asked}
				s.reading.Store(seen)
			}
			req.Seen, req.Leeway = seen.reading, leeway<<min(tries, 5)
		}
		// They keep their places, since an earlier try may have been made, and its answers are then given again.
		req.Withdrawn = nil
		first := 0
		for _, c := range calls {
			if c.hasLeft() {
				for i := range c.orders {
					req.Withdrawn = append(req.Withdrawn, first+i)
				}
			}
			first += len(c.orders)
		}
		if reply, err := consensus.CallLeader(ctx, s.Group, s.Client, askLeader, new(req)); err != nil || !reply.Late {
			return reply, err
		}
	}
}
