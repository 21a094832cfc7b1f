// Package pace holds upkeep to a share of the processors while a site is busy. Collection, checks,
// repair and the detector all use it. Their share of a disk is up to that disk's queue: see keeper.InBackground.
package pace

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/miniature"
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
	// While the site is busy, a node's upkeep starts with one part in firstShare of a core. That doubles
	// every ageing, up to one part in lastShare. So a burst of backups hardly notices, and a site
	// that is never quiet still gets done.
	firstShare, lastShare, ageing = 16, 2, 4 * time.Second
	// After a pause this long, work starts with the first share again.
	pause = time.Minute
	// saved bounds how much of an unused share is made up for.
	saved = 250 * time.Millisecond
	// lookEvery is how often a wait looks whether the site has become quiet.
	lookEvery = 250 * time.Millisecond
)

// Pacer holds a node's part in one collection, check or repair to a share of the processors while hosts or other sites need them.
type Pacer struct {
	busy func() bool

	mu    sync.Mutex
	began time.Time
	// paid is when the share will have covered all work so far.
	paid time.Time
}

// NewPacer returns a Pacer that holds work back while busy says so. That is store.Activity.Busy.
func NewPacer(busy func() bool) *Pacer {
	return &Pacer{busy: busy}
}

// NewComputePacer is NewPacer for work that needs little but processors. It has as many as leave half of the node's idle.
func NewComputePacer(busy func() bool) *Pacer {
	var mu sync.Mutex
	var idle cpu.IdleMeter
	return &Pacer{busy: func() bool {
		mu.Lock()
		share := idle.Share(time.Now())
		mu.Unlock()
		return share <= 0.5 && busy()
	}}
}

// Spend waits until the share covers n units of work at that cost. A nil Pacer never waits.
func (p *Pacer) Spend(ctx context.Context, n int, cost time.Duration) {
	if p == nil || !p.busy() {
		return
	}
	until := p.reserve(time.Duration(n) * cost)
	for time.Now().Before(until) && p.busy() && wait.Sleep(ctx, min(time.Until(until), lookEvery)) {
		continue
	}
}

// Hurry gives the work its last share from now on, for somebody waits for it.
func (p *Pacer) Hurry() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.began = time.Now().Add(-firstShare / lastShare * ageing)
	if time.Since(p.paid) > saved { // Any pause has ended.
		p.paid = time.Now().Add(-saved)
	}
}

// reserve returns when the share will have covered that much more work.
func (p *Pacer) reserve(work time.Duration) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.paid.IsZero() && time.Since(p.paid) > pause || p.began.IsZero() {
		p.began = time.Now()
	}
	if earliest := time.Now().Add(-saved); p.paid.Before(earliest) {
		p.paid = earliest
	}
	const step = 10 * time.Millisecond
	for ; work > 0; work -= step {
		share := max(firstShare>>max(p.paid.Sub(p.began)/miniature.Shorten(ageing), 0), lastShare)
		p.paid = p.paid.Add(min(work, step) * time.Duration(share))
	}
	return p.paid
}
