package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/rpc/fair"
)

// A call holds memory in three stages, and waits its turn for each. They are
// entered in order, so they can't deadlock.
type stages struct {
	receiving *fair.Queue // the request's bytes
	working   *fair.Queue // the decoded request, and Method.Reserve
	sending   *fair.Queue // the reply's bytes
	// light stands in for working, for calls that need little. Some of those last for hours,
	// and a call that needs its caller's whole share would wait for them.
	light *fair.Queue
}

// budgets holds the bytes of each stage.
type budgets struct{ receiving, working, sending int64 }

var (
	clientBudgets = budgets{128 << 20, 256 << 20, 96 << 20}
	// Callers across a WAN or on slow lines spend seconds where others spend milliseconds.
	// A few dozen would hold all of a shared budget, and keep the node idle.
	slowClientBudgets = budgets{96 << 20, 96 << 20, 32 << 20}
	// Nodes have a set for each method, because serving one call often means making another,
	// and a shared one could deadlock. What they use is bounded by the callers' own windows.
	nodeBudgets = budgets{768 << 20, 1536 << 20, 512 << 20}
)

const (
	callOverhead = 16 << 10 // so a budget bounds the number of calls too
	maxWaiting   = 1 << 15
)

func newStages(b budgets) *stages {
	queue := func(budget int64) *fair.Queue { return fair.New(budget, maxWaiting) }
	return &stages{queue(b.receiving), queue(b.working), queue(b.sending), queue(b.working / 4)}
}

// ticket is what one call holds of the budgets.
type ticket struct {
	caller   string
	prompt   bool // it waits for nothing and holds nothing
	releases []func()
	waited   time.Duration
}

// enter waits for the call's turn in a stage.
func (t *ticket) enter(ctx context.Context, stage *fair.Queue, cost int64) error {
	if t.prompt {
		return nil
	}
	start := time.Now()
	release, err := stage.Acquire(ctx, t.caller, buffer.Cost(cost))
	t.waited += time.Since(start)
	switch {
	case errors.Is(err, fair.ErrFull):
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
