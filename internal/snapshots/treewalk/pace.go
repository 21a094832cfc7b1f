package treewalk

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

// What upkeep's work costs all of a site's processors, roughly. Work is counted and not
// timed, because on a loaded machine most of its time is spent waiting for others.
const (
	PerNode       = 30 * time.Microsecond // reading and parsing a manifest node
	PerName       = 2 * time.Microsecond  // marking or looking up a chunk
	PerEntry      = 500 * time.Nanosecond // reading an entry of the index, in order
	PerByteRead   = 2 * time.Nanosecond
	PerByteCopied = 8 * time.Nanosecond
)

const (
	// share is the part of one core that a node's upkeep gets while the site is busy. The
	// seeks have a budget of their own, at each disk: see keeper.InBackground.
	share = 10
	// saved bounds how much of an unused share is made up for.
	saved = 250 * time.Millisecond
	// lookEvery is how often a wait looks whether the site has become quiet.
	lookEvery = 250 * time.Millisecond
)

// Pacer holds one node's upkeep to a steady share of the processors while hosts or other sites need them.
type Pacer struct {
	busy func() bool

	mu sync.Mutex
	// paid is when the share will have covered all work so far.
	paid time.Time
}

// NewPacer returns a Pacer that applies while the site serves a backup, a restore
// or a transfer. On a full site those are waiting for upkeep, so there it doesn't.
func NewPacer(s *store.Store) *Pacer {
	return &Pacer{busy: func() (busy bool) {
		s.Group.Look(func(r kv.Reader) { busy = pin.Any(r) })
		return busy && len(s.Roster.View().Where(store.Crowded)) == 0
	}}
}

// Spend waits until the share covers n units of work at that cost. A nil Pacer never waits.
func (p *Pacer) Spend(ctx context.Context, n int, cost time.Duration) {
	if p == nil || !p.busy() {
		return
	}
	until := p.reserve(time.Duration(n) * cost * share)
	for time.Now().Before(until) && p.busy() && wait.Sleep(ctx, min(time.Until(until), lookEvery)) {
		continue
	}
}

func (p *Pacer) reserve(d time.Duration) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if earliest := time.Now().Add(-saved); p.paid.Before(earliest) {
		p.paid = earliest
	}
	p.paid = p.paid.Add(d)
	return p.paid
}
