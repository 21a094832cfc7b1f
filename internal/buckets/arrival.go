package buckets

import (
	"context"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A client that has given a write up repeats it at another node, and goes on to write the key again. Its first try must not undo
// that, however long it is held up. S3 clients don't say what they have seen. So once a request has arrived, its node gets a position
// from the leader, and checks after that whether the client is still there. late.go has what the leader makes of the position.

// positionFormat is the first in which every leader gives positions.
const positionFormat = 6

// maxArrivals bounds the calls that share one question to the leader.
const maxArrivals = 1 << 12

var askPosition = rpc.Method[arrivals, position]{Path: "/buckets/position", Allow: rpc.SiteNodes, Prompt: true}

// arrivals asks for the positions of some calls.
type arrivals struct {
	Bucket bucket.ID
	Count  uint64
}

// position says when a call arrived. It is zero at a site that lacks the positionFormat.
type position struct {
	// Number orders the calls of one leader's Term by their arrival, and starts at 1.
	Term, Number uint64
	// Seen is what the bucket had by then.
	Seen journal.Seen
}

// servePosition returns the first of the positions, whose numbers follow each other.
func (s *Store) servePosition(_ context.Context, req *arrivals) (*position, error) {
	t := s.term.Load()
	if t == nil || t.ctx.Err() != nil {
		return nil, consensus.ErrNotLeading
	}
	p := &position{Term: t.id, Number: t.numbered.Add(req.Count) - req.Count + 1}
	s.Group.Look(func(r kv.Reader) { p.Seen = journal.SeenOf(r, req.Bucket) })
	return p, nil
}

// arrival is a request that will get a position.
type arrival struct {
	asked atomic.Bool
	// The rest is set before answered is closed.
	answered chan struct{}
	position position
	err      error
}

type arrivalKey struct{}

// Expect implements bucket.Expecter. The leader is asked while the request's bytes are still being stored.
func (s *Store) Expect(ctx context.Context, id bucket.ID) (_ context.Context, arrived func()) {
	ctx = context.WithValue(ctx, arrivalKey{}, &arrival{answered: make(chan struct{})})
	return ctx, func() {
		go func() { _, _ = s.positionOf(ctx, id) }() // Apply gets the same outcome.
	}
}

// positionOf returns the position of the request that ctx serves. If that has none yet, it arrives now.
func (s *Store) positionOf(ctx context.Context, id bucket.ID) (position, error) {
	a, expected := ctx.Value(arrivalKey{}).(*arrival)
	if !expected {
		return s.arrive(ctx, id)
	}
	if !a.asked.Swap(true) {
		a.position, a.err = s.arrive(ctx, id)
		close(a.answered)
	}
	<-a.answered
	return a.position, a.err
}

// question is one call's share in a question to the leader.
type question struct {
	answer position
	err    error
}

// arrive joins the next question to the leader, never one that was asked before it was called.
func (s *Store) arrive(ctx context.Context, id bucket.ID) (position, error) {
	if s.Group.Format() < positionFormat {
		return position{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	own := new(question)
	if err := s.arriving.share(ctx, id, own, 1, maxArrivals, func(all []*question) {
		ctx, cancel := context.WithTimeout(s.life, patience) // A client that leaves must not fail the others.
		defer cancel()
		next, err := consensus.CallLeader(ctx, s.Group, s.Client, askPosition, &arrivals{id, uint64(len(all))})
		for _, q := range all {
			if q.err = err; err == nil {
				q.answer = *next
				next.Number++
			}
		}
	}); err != nil {
		return position{}, err
	}
	return own.answer, own.err
}
