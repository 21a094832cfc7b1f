package buckets

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// In a bucket with versions, a write that has been overtaken is refused. So the writes of one key take turns there, in the order of
// their arrival. This only spares clients those refusals: late.go judges every write, whether or not it has kept its turn.

const (
	// A turn lapses after turnSilence without a word from its node, which sends one every turnBeat while the write is under way.
	turnSilence, turnBeat = time.Second, time.Second / 4
	// longestTurn is for how long after its arrival a write can keep its turn so. The writes behind it must not run out of patience.
	longestTurn = patience * 2 / 3
)

var askTurn = rpc.Method[turnRequest, rpc.Empty]{Path: "/buckets/turn", Allow: rpc.SiteNodes, MaxBytes: 1 << 12}

// turnRequest waits for a call's turn, unless it keeps that or gives it up.
type turnRequest struct {
	Queue        queue
	Term, Number uint64
	Keep, GiveUp bool
}

// queue names the writes that take turns.
type queue struct {
	Bucket bucket.ID
	Key    keyHash
}

// keyHash stands for a key, and zero for none. Keys that share one only wait for each other.
type keyHash uint32

func hashOf(key string) keyHash { return keyHash(crc32.ChecksumIEEE([]byte(key))) }

// turn is that of a call which has a position, and which the leader has yet to decide.
type turn struct {
	number uint64
	node   string
	joined time.Time
	// begun is closed when the call may go ahead. lapse is nil until then.
	begun chan struct{}
	lapse *time.Timer
}

// turns are those of a leader's term. The zero value has none.
type turns struct {
	mu     sync.Mutex
	queues map[queue][]*turn
}

// join gives a call its turn, and reports whether it must wait for that.
func (ts *turns) join(q queue, number uint64, node string) (waits bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.queues == nil {
		ts.queues = map[queue][]*turn{}
	}
	ts.queues[q] = append(ts.queues[q], &turn{number: number, node: node, joined: time.Now(), begun: make(chan struct{})})
	ts.beginFirst(q)
	return len(ts.queues[q]) > 1
}

// beginFirst needs the lock. If the turn lapses, so do its node's others, or a paused node would cost a wait for each.
func (ts *turns) beginFirst(q queue) {
	if len(ts.queues[q]) == 0 {
		delete(ts.queues, q)
	} else if first := ts.queues[q][0]; first.lapse == nil {
		close(first.begun)
		first.lapse = time.AfterFunc(turnSilence, func() { ts.endAll(q, func(t *turn) bool { return t.node == first.node }) })
	}
}

// keep puts off the lapse of a call's turn, if that has begun.
func (ts *turns) keep(q queue, number uint64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if all := ts.queues[q]; len(all) > 0 && all[0].number == number && time.Since(all[0].joined) < longestTurn {
		all[0].lapse.Reset(turnSilence)
	}
}

// end ends a call's turn, if it has one.
func (ts *turns) end(q queue, number uint64) {
	ts.endAll(q, func(t *turn) bool { return t.number == number })
}

func (ts *turns) endAll(q queue, ends func(*turn) bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if len(ts.queues[q]) == 0 {
		return
	}
	ts.queues[q] = slices.DeleteFunc(ts.queues[q], func(t *turn) bool {
		switch {
		case !ends(t):
			return false
		case t.lapse == nil:
			close(t.begun)
		default:
			t.lapse.Stop()
		}
		return true
	})
	ts.beginFirst(q)
}

// begun returns nil if the call has no turn.
func (ts *turns) begun(q queue, number uint64) <-chan struct{} {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range ts.queues[q] {
		if t.number == number {
			return t.begun
		}
	}
	return nil
}

// endTurns lets the next writes come, which can no longer overtake those of the requests.
func (t *term) endTurns(waiting []*decision) {
	for _, d := range waiting {
		for _, c := range d.Calls {
			if at := c.Position; at.Term == t.id && at.Queued != 0 {
				t.turns.end(queue{d.Bucket, at.Queued}, at.Number)
			}
		}
	}
}

func (s *Store) serveTurn(ctx context.Context, req *turnRequest) (*rpc.Empty, error) {
	t := s.term.Load()
	if t == nil || t.id != req.Term { // The turn has ended with its term.
		return &rpc.Empty{}, nil
	}
	if req.GiveUp {
		t.turns.end(req.Queue, req.Number)
	} else if req.Keep {
		t.turns.keep(req.Queue, req.Number)
	} else if begun := t.turns.begun(req.Queue, req.Number); begun != nil {
		select {
		case <-begun:
		case <-t.ctx.Done():
		case <-ctx.Done():
			t.turns.end(req.Queue, req.Number)
		}
	}
	return &rpc.Empty{}, nil
}

// keepTurn keeps a request's turn until the leader has decided it. If ctx ends first, it gives the turn up. If either call fails, the turn lapses.
func (s *Store) keepTurn(ctx context.Context, id bucket.ID, a *arrival) {
	for wait.Sleep(ctx, turnBeat) && !a.decided.Load() {
		_ = s.callTurn(ctx, id, a.position, turnRequest{Keep: true})
	}
	if !a.decided.Load() {
		_ = s.callTurn(s.life, id, a.position, turnRequest{GiveUp: true})
	}
}

// callTurn makes a request about the turn of a position.
func (s *Store) callTurn(ctx context.Context, id bucket.ID, at position, req turnRequest) error {
	req.Queue, req.Term, req.Number = queue{id, at.Queued}, at.Term, at.Number
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := consensus.CallLeader(ctx, s.Group, s.Client, askTurn, &req)
	return err
}
