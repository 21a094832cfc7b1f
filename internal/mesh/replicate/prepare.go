package replicate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
)

// maxPreparations bounds those that a node has yet to finish. Further segments go unopened.
const maxPreparations = 1024

var errTooManyPreparations = errors.New("too many segments wait to be opened")

// preparations are the bodies that a node makes, or keeps, for sites that will ask again.
// The site that waits knows its links, and so decides when to ask for the chunks as they are. Losing one costs only time.
type preparations struct {
	memory *budget.Budget

	mu   sync.Mutex
	byID map[segment.ID]*preparation
	// kept is the weight of the bodies.
	kept int
	// unfinished counts those that are being made.
	unfinished int
}

type preparation struct {
	cancel context.CancelFunc
	// done is closed once body or err is set.
	done chan struct{}
	body *body
	err  error
	// asked is when a site last wanted it, and waiters are those that have yet to fetch it.
	asked   time.Time
	waiters []waiter
	weight  int
}

// prepare returns the body that encode makes, or nil if that takes longer than patience. The work then goes on, and w is told of its end.
func (r *Replicator) prepare(ctx context.Context, id segment.ID, w *waiter, patience time.Duration, encode func(context.Context) (*body, error)) (*body, error) {
	all := &r.preparations
	all.mu.Lock()
	p := all.byID[id]
	if p == nil && all.unfinished >= maxPreparations {
		all.mu.Unlock()
		return nil, errTooManyPreparations
	}
	if p == nil {
		work, cancel := context.WithCancel(context.WithoutCancel(ctx))
		p = &preparation{cancel: cancel, done: make(chan struct{})}
		all.byID[id] = p
		if all.unfinished++; int64(all.unfinished)*openingBytes > budget.Opening.Most() && w != nil {
			patience = 0 // It must queue, and waiting would only hold the link's window.
		}
		go func() {
			defer cancel()
			b, err := encode(work)
			r.prepared(id, p, b, err)
		}()
	}
	p.asked = time.Now()
	all.mu.Unlock()

	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-p.done:
	case <-timer.C:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.body != nil || p.err != nil {
		all.served(id, p, w)
	} else if w != nil && !slices.Contains(p.waiters, *w) {
		p.waiters = append(p.waiters, *w)
	}
	return p.body, p.err
}

// prepared ends a preparation, and tells the sites that wait. They learn of a failure when they ask.
func (r *Replicator) prepared(id segment.ID, p *preparation, b *body, err error) {
	if err == nil {
		r.keep(id, b)
	}
	all := &r.preparations
	all.mu.Lock()
	defer all.mu.Unlock()
	p.body, p.err = b, err
	close(p.done)
	all.unfinished--
	if all.byID[id] != p {
		return
	}
	if err == nil {
		p.weight = b.weight()
		all.kept += p.weight
		all.memory.Holds(budget.Prepared, int64(all.kept))
	}
	if len(p.waiters) == 0 || int64(all.kept) > all.memory.Room(budget.Prepared) {
		all.remove(id, p)
	}
	for _, w := range p.waiters {
		if peer := r.Peers.get(w.Site); peer != nil {
			peer.announce(announcements{Held: []holding{{ID: w.ID, Node: r.Group.Self().Addr}}})
		}
	}
}

// take returns a body that is ready, or nil. Other bodies may have crowded it out of the node's cache.
func (all *preparations) take(id segment.ID, w *waiter) *body {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byID[id]
	if p == nil || p.body == nil {
		return nil
	}
	all.served(id, p, w)
	return p.body
}

// forgo takes a site off those that wait for a body. The work ends if that was the last.
func (all *preparations) forgo(id segment.ID, site string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.byID[id]; p != nil && slices.ContainsFunc(p.waiters, func(w waiter) bool { return w.Site == site }) {
		all.served(id, p, &waiter{Site: site})
	}
}

func (all *preparations) served(id segment.ID, p *preparation, w *waiter) {
	if w != nil {
		p.waiters = slices.DeleteFunc(p.waiters, func(other waiter) bool { return other.Site == w.Site })
	}
	if len(p.waiters) == 0 || p.err != nil {
		all.remove(id, p)
	}
}

func (all *preparations) remove(id segment.ID, p *preparation) {
	if all.byID[id] == p {
		p.cancel()
		all.kept -= p.weight
		all.memory.Holds(budget.Prepared, int64(all.kept))
		delete(all.byID, id)
	}
}

// expire ends those that no site has asked for lately.
func (all *preparations) expire(now time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for id, p := range all.byID {
		if now.Sub(p.asked) >= schedule.PreparedFor {
			all.remove(id, p)
		}
	}
}

// close ends them all.
func (all *preparations) close() { all.expire(time.Now().Add(schedule.PreparedFor)) }
