package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
)

// A call holds memory in three stages, and waits its turn for each. They are
// entered in order, so they can't deadlock.
type stages struct {
	receiving *budget.Line // the request's bytes
	working   *budget.Line // the decoded request, and Method.Reserve
	sending   *budget.Line // the reply's bytes
	// light stands in for working, for calls that need little. Some of those last for hours,
	// and a call that needs its caller's whole share would wait for them.
	light *budget.Line
}

// callOverhead makes a line bound the number of calls too.
const callOverhead = 16 << 10

func clientStages(b *budget.Budget, receiving, working, sending, light budget.Use) *stages {
	return &stages{b.Line(receiving), b.Line(working), b.Line(sending), b.Line(light)}
}

// nodeStages returns those of one method for other nodes. Serving one call often means making another, so shared ones
// could deadlock. The callers' own windows bound what they use, and these sizes only stop a node that has run wild.
// The budget counts the bytes of requests and replies, but not Method.Reserve, which few of those calls use up.
func nodeStages(b *budget.Budget) *stages {
	const unit = 128 << 20
	return &stages{b.NodeLine(6*unit, 3*unit), budget.Apart(12*unit, 6*unit), b.NodeLine(4*unit, 2*unit), budget.Apart(3*unit, 3*unit/2)}
}

// ticket is what one call holds of the budgets.
type ticket struct {
	caller   string
	prompt   bool // it waits for nothing and holds nothing
	releases []func()
	waited   time.Duration
}

// enter waits for the call's turn in a stage.
func (t *ticket) enter(ctx context.Context, stage *budget.Line, cost int64) error {
	if t.prompt {
		return nil
	}
	start := time.Now()
	release, err := stage.Acquire(ctx, t.caller, cost)
	t.waited += time.Since(start)
	switch {
	case errors.Is(err, budget.ErrFull):
		return Errorf(Busy, "the node is busy: %w", err)
	case err == nil:
		t.releases = append(t.releases, release)
	}
	return err
}

// work waits for the turn of a call that has been received, and needs that much memory.
func (t *ticket) work(ctx context.Context, s *stages, cost int64) error {
	if cost > 2*callOverhead {
		return t.enter(ctx, s.working, cost)
	}
	err := t.enter(ctx, s.light, cost)
	t.leave(1)
	return err
}

// leave gives up all but the last keep stages.
func (t *ticket) leave(keep int) {
	for len(t.releases) > keep {
		t.releases[0]()
		t.releases = t.releases[1:]
	}
}

// Load returns how many calls of hosts and operators are being worked on, and
// how many wait for their turn.
func (m *Mux) Load() (running, waiting int) {
	for _, s := range []*stages{m.clients, m.slowClients} {
		_, receiving := s.receiving.Load()
		working, received := s.working.Load()
		_, sending := s.sending.Load()
		light, lightReceived := s.light.Load()
		running += working + light
		waiting += receiving + received + lightReceived + sending
	}
	return running, waiting
}
