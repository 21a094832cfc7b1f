package buckets

import (
	"context"
	"sync/atomic"
	"time"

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

var askPosition = rpc.Method[arrivals, positions]{Path: "/buckets/position", Allow: rpc.SiteNodes, Prompt: true}

// arrivals asks for the positions of some calls.
type arrivals struct {
	Bucket bucket.ID
	// Keys has for each call the key that it changes, if that is just one.
	Keys []keyHash
}

// positions answers arrivals. The calls' numbers follow that of the First.
type positions struct {
	First position
	// Waits is nil unless the bucket's writes take turns. It says for each call whether another is ahead of it.
	Waits []bool
}

// position says when a call arrived. It is zero at a site that lacks the positionFormat.
type position struct {
	// Number orders the calls of one leader's Term by their arrival, and starts at 1.
	Term, Number uint64
	// Seen is what the bucket had by then.
	Seen journal.Seen
	// Queued is the key for which the call has been given a turn, if any.
	Queued keyHash `cbor:",omitzero"`
	// Time ranks what it writes. It is by the leader's clock, less the time for which the call is sure to have been held up.
	Time time.Time `cbor:",omitzero"`
	// After is the age of the term. If the call may have been held up, its client may have left up to Doubt before. See bucket.Delay.
	After, Doubt time.Duration `cbor:",omitzero"`
	InBody       bool          `cbor:",omitzero"`
	// Before has writes that the bucket had before the client may have left. It is nil if the call's node does not know those.
	Before *journal.Seen `cbor:",omitzero"`
	// Elsewhere says that a client of another site has changed one of the call's keys since its own may have left.
	Elsewhere bool `cbor:",omitzero"`

	// waits says that the turn had yet to begin.
	waits bool
}

// add gives a position that has just come the delay of its call.
func (p *position) add(delay bucket.Delay, before *journal.Seen) {
	if p.Time.IsZero() { // The leader has release 0.6.
		return
	}
	if p.Time = p.Time.Add(-delay.Sure); !delay.Left.IsZero() {
		p.Doubt, p.InBody, p.Before = time.Since(delay.Left), delay.InBody, before
	}
}

func (s *Store) servePosition(ctx context.Context, req *arrivals) (*positions, error) {
	t := s.term.Load()
	if t == nil || t.ctx.Err() != nil {
		return nil, consensus.ErrNotLeading
	}
	p := &positions{First: position{Term: t.id, Time: s.now(), After: t.age()}}
	s.Group.Look(func(r kv.Reader) {
		h := journal.Load(r, req.Bucket)
		if p.First.Seen = h.Seen(r); h.Settings.Versioning != "" {
			p.Waits = make([]bool, len(req.Keys))
		}
	})
	t.numbering.Lock()
	defer t.numbering.Unlock()
	count := uint64(len(req.Keys))
	p.First.Number = t.numbered.Add(count) - count + 1
	for i := range p.Waits {
		p.Waits[i] = req.Keys[i] != 0 && t.turns.join(queue{req.Bucket, req.Keys[i]}, p.First.Number+uint64(i), rpc.Caller(ctx).Name)
	}
	return p, nil
}

// arrival is a request that will get a position.
type arrival struct {
	client context.Context //nolint:containedctx // It says whether the client has left.
	// asked says that the leader has been asked, as ask has it.
	asked atomic.Bool
	ask   func(bucket.Delay)
	// delay, position and err are set before answered is closed.
	answered chan struct{}
	delay    bucket.Delay
	position position
	err      error
	// decided says that the leader has ended the request's turn.
	decided atomic.Bool
}

type arrivalKey struct{}

// Expect implements bucket.Expecter. The leader is asked while the request's bytes are still being stored.
func (s *Store) Expect(ctx context.Context, id bucket.ID, key string) (_ context.Context, arrived func(bucket.Delay)) {
	a := &arrival{client: ctx, answered: make(chan struct{})}
	ctx = s.unlessStranded(ctx)
	a.ask = func(delay bucket.Delay) {
		if a.asked.Swap(true) {
			return
		}
		go func() {
			var before *journal.Seen
			if !delay.Left.IsZero() { // The view may be gone by the end of an election.
				before = s.lately.seenBy(id, delay.Left)
			}
			a.delay = delay
			a.position, a.err = s.arrive(id, key)
			a.position.add(delay, before)
			if close(a.answered); a.position.Queued != 0 {
				s.keepTurn(ctx, id, a)
			}
		}()
	}
	return context.WithValue(ctx, arrivalKey{}, a), a.ask
}

// arrivalOf returns that of the request which ctx serves, once it has its position. If it was not expected, it arrives now.
func (s *Store) arrivalOf(ctx context.Context, id bucket.ID) (*arrival, error) {
	if ctx.Value(arrivalKey{}) == nil {
		ctx, _ = s.Expect(ctx, id, "")
	}
	a := ctx.Value(arrivalKey{}).(*arrival)
	a.ask(bucket.Delay{})
	select {
	case <-a.answered:
		return a, a.err
	case <-ctx.Done():
		return nil, gaveUp(ctx)
	}
}

// arrivedAt returns the Time of the position of the request which ctx serves, if all of that has arrived. It is zero otherwise.
func (s *Store) arrivedAt(ctx context.Context, id bucket.ID) time.Time {
	if a, expected := ctx.Value(arrivalKey{}).(*arrival); expected && a.asked.Load() {
		if _, err := s.arrivalOf(ctx, id); err == nil { // Otherwise its change fails.
			return a.position.Time
		}
	}
	return time.Time{}
}

// question is one call's share in a question to the leader.
type question struct {
	key    keyHash
	answer position
	err    error
}

// arrive joins the next question to the leader, never one that was asked before it was called.
// It outlasts its client, which must not fail the others by leaving.
func (s *Store) arrive(id bucket.ID, key string) (position, error) {
	if s.Group.Format() < positionFormat {
		return position{}, nil
	}
	ctx, cancel := context.WithTimeout(s.life, patience)
	defer cancel()
	own := &question{key: hashOf(key)}
	if err := s.arriving.share(ctx, id, own, 1, maxArrivals, func(all []*question) {
		ctx, cancel := context.WithTimeout(s.life, patience)
		defer cancel()
		req := &arrivals{Bucket: id}
		for _, q := range all {
			req.Keys = append(req.Keys, q.key)
		}
		given, err := consensus.CallLeader(ctx, s.Group, s.Client, askPosition, req)
		for i, q := range all {
			if q.err = err; err == nil {
				q.answer = given.First
				if q.answer.Number += uint64(i); i < len(given.Waits) {
					q.answer.Queued, q.answer.waits = q.key, given.Waits[i]
				}
			}
		}
	}); err != nil {
		return position{}, err
	}
	return own.answer, own.err
}
