package consensus

import (
	"bytes"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxProposals = 4096
	// Raft drops proposals and reads without a word. These say when to ask again.
	proposalPatience = 500 * time.Millisecond
	readPatience     = 250 * time.Millisecond
)

// proposals are a run's commands that have yet to be applied. They are numbered,
// and the state ignores all but rising numbers. So a proposal can be repeated
// freely, and one that is overtaken is known never to apply.
type proposals struct {
	slots   chan struct{} // holds a token for each caller
	seq     uint64
	pending []*proposal // ordered by seq
	since   time.Time   // when the first of pending last had a reason to be applied soon
	repeats int         // since then. Each doubles the patience, so a slow disk is not buried in copies.
}

type proposal struct {
	seq   uint64
	entry *pb.Entry
	done  chan outcome
}

func (r *replica) propose(ctx context.Context, kind string, body []byte, s sighting) (outcome, error) {
	right, err := mandateOf(ctx, r.id)
	if err != nil {
		return outcome{}, err
	}
	right.caller = r.g.callerOf(ctx)
	select {
	case r.slots <- struct{}{}:
		defer func() { <-r.slots }()
	case <-ctx.Done():
		return outcome{}, gaveUp(ctx.Err())
	}
	r.g.activity.stir()
	p := &proposal{done: make(chan outcome, 1)}
	r.do(func() {
		r.seq++
		p.seq, p.entry = r.seq, envelope{r.id, r.seq, kind, body, right, s}.entry()
		r.pending = append(r.pending, p)
		if len(r.pending) == 1 {
			r.since, r.repeats = time.Now(), 0
		}
		r.submit(p)
	})
	select {
	case o := <-p.done:
		return o, o.err
	case <-r.ctx.Done():
		return outcome{}, errAgain
	case <-ctx.Done():
		r.do(func() { r.pending = slices.DeleteFunc(r.pending, func(q *proposal) bool { return q == p }) })
		return outcome{}, gaveUp(ctx.Err())
	}
}

func (r *replica) submit(p *proposal) {
	r.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: []*pb.Entry{p.entry}})
}

func (r *replica) repeatProposals() {
	r.since, r.repeats = time.Now(), 0
	for _, p := range r.pending {
		r.submit(p)
	}
}

func (r *replica) retryProposals() {
	if repeats := r.repeats; len(r.pending) > 0 && time.Since(r.since) > proposalPatience<<min(repeats, 3) {
		r.repeatProposals()
		r.repeats = repeats + 1
	}
}

func (r *replica) finishProposals(outcomes []outcome) {
	for _, o := range outcomes {
		if o.run == r.id {
			r.finishUpTo(o)
		}
	}
}

// finishUpTo gives o to its proposer, and tells those that it overtook to try again.
func (r *replica) finishUpTo(o outcome) {
	for len(r.pending) > 0 && r.pending[0].seq <= o.seq {
		p := r.pending[0]
		r.pending[0], r.pending = nil, r.pending[1:]
		if p.seq == o.seq {
			p.done <- o
		} else {
			p.done <- outcome{err: errAgain}
		}
	}
	r.since, r.repeats = time.Now(), 0
}

// reads asks the leader for its commit index, one question at a time. A caller
// joins the next question, never one that was asked before it came.
type reads struct {
	questions    uint64
	asked, later *question
}

type question struct {
	token []byte
	sent  time.Time
	index Position // set before done is closed
	done  chan struct{}
}

func (r *replica) readIndex(ctx context.Context) (Position, error) {
	q := new(question)
	r.do(func() {
		if r.later == nil {
			r.questions++
			r.later = &question{token: numberKey("", r.questions), done: make(chan struct{})}
		}
		q = r.later
		if r.asked == nil {
			r.nextRead()
		}
	})
	select {
	case <-q.done:
		return q.index, nil
	case <-r.ctx.Done():
		return 0, errAgain
	case <-ctx.Done():
		return 0, gaveUp(ctx.Err())
	}
}

func (r *replica) nextRead() {
	r.asked, r.later = r.later, nil
	r.sendRead()
}

func (r *replica) sendRead() {
	if r.asked != nil {
		r.asked.sent = time.Now()
		r.raft.ReadIndex(r.asked.token)
	}
}

func (r *replica) retryRead() {
	if r.asked != nil && time.Since(r.asked.sent) > readPatience {
		r.sendRead()
	}
}

func (r *replica) finishRead(state raft.ReadState) {
	if r.asked != nil && bytes.Equal(state.RequestCtx, r.asked.token) {
		r.asked.index = state.Index
		close(r.asked.done)
		r.nextRead()
	}
}
