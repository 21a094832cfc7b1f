package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
)

// Work says in which lines the calls of hosts and operators wait. No kind waits for memory that another holds.
// A call with a small request and no Reserve waits in none.
type Work uint8

const (
	// Other is a report if its method has a Reserve. Otherwise it needs memory only for a large request.
	Other Work = iota
	// Transfer moves the data of a backup or a restore. It takes milliseconds, and waits only for the site's own nodes.
	Transfer
	// Trial reads for hours.
	Trial
)

const (
	// callOverhead makes a line bound the number of calls too. A message of up to that
	// size needs no line: it is one record of TLS, for which each connection has room anyway.
	callOverhead = 16 << 10
	// smallCall is the most that a call may cost without a line. A connection has one such call at a time.
	smallCall = 128 << 10
	// hostReport is what a report to a host reserves, which is about that host alone.
	hostReport = 256 << 10
)

// A call waits its turn for its request's bytes, and then for those and its Reserve. See package budget for why that can't deadlock.
type stages struct {
	receiving, working *budget.Line
	// sending is nil for hosts and operators, whose replies never wait.
	sending *budget.Line
}

// clientStages returns those of a method for hosts and operators.
func clientStages(b *budget.Budget, r *route) *stages {
	receiving, working := budget.LargeRequests, budget.LargeCalls
	switch {
	case r.work == Transfer:
		receiving, working = budget.Receiving, budget.Working
	case r.work == Trial:
		receiving, working = budget.TrialRequests, budget.Trials
	case r.reserve > 0:
		receiving, working = budget.ReportRequests, budget.Reports
	}
	return &stages{receiving: b.Line(receiving), working: b.Line(working)}
}

// nodeStages returns those of one method for other nodes. Serving one call often means making another, so shared ones
// could deadlock. The callers' own windows bound what they use, and these sizes only stop a node that has run wild.
// The budget counts the bytes of requests and replies, but not Method.Reserve, which few of those calls use up.
func nodeStages(b *budget.Budget) *stages {
	const unit = 128 << 20
	return &stages{b.NodeLine(6*unit, 3*unit), budget.Apart(12*unit, 6*unit), b.NodeLine(4*unit, 2*unit)}
}

// ticket is what one call holds of the budget.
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

// moveTo exchanges all that the call holds for that many bytes of a pool, if it has them to spare.
func (t *ticket) moveTo(pool budget.Pool, bytes int64) bool {
	release := pool.TryAcquire(t.caller, bytes)
	if release == nil {
		return false
	}
	t.releases = append(t.releases, release)
	t.leave(1)
	return true
}

type asideKey struct{}

// Aside calls wait, which waits for another site. Meanwhile the call that ctx serves leaves its line to others, and counts
// only its request, in a pool. It then waits its turn again. So the handler must have no other line, and no use yet for its Reserve.
func Aside(ctx context.Context, wait func()) {
	if stepAside, ok := ctx.Value(asideKey{}).(func(func())); ok {
		stepAside(wait)
	} else {
		wait()
	}
}

// work waits for the turn of a call whose request has that size, and returns the context for its handler.
func (t *ticket) work(ctx context.Context, line *budget.Line, pool budget.Pool, cost, size int64) (context.Context, error) {
	enter := func() error {
		err := t.enter(ctx, line, cost)
		t.leave(1)
		return err
	}
	return context.WithValue(ctx, asideKey{}, func(wait func()) {
		left := t.moveTo(pool, callOverhead+size)
		wait()
		if left {
			_ = enter() // The handler learns soon enough that its caller has gone.
		}
	}), enter()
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
	for u := budget.Receiving; u <= budget.Trials; u++ {
		_, queued := m.Memory.Line(u).Load()
		waiting += queued
	}
	return int(m.serving.Load()), waiting
}
