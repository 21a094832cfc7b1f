package replicate

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

// A lookup calls several nodes however few its names are, which for one segment would cost more than
// its bytes do. So while a link has work for a good while, its next segments wait gatherFor to share one.
const gatherFor = 80 * time.Millisecond

// midst is how far from both ends of a stretch of work a short wait costs nothing.
const midst = 1500 * time.Millisecond

// sharedLookup is the names of several segments, and once done is closed what the site holds of them.
type sharedLookup struct {
	names    []chunk.Name
	presence []store.Presence
	done     chan struct{}
}

// joinLookup returns a function that completes the order with what the site holds, or leaves that
// to the node. A node looks up bases itself, since it remembers where they are. It needs the director's mutex.
func (d *director) joinLookup(f schedule.Fetch, order *fetchOrder) (await func(context.Context)) {
	link, drain := d.queue.Link(f.From.Site).FreshStats(), d.queue.FreshDrain()
	if f.Backlog {
		link, drain = d.queue.Link(f.From.Site).Stats(), d.queue.Drain()
	}
	queued := schedule.TimeFor(link.Asked-int64(f.Size), link.Speed)
	deep := queued >= 2*link.Trip+gatherFor
	// A link that has asked for all that it can get loses nothing either, in the midst of the site's work.
	slack := link.Owed == link.Asked && time.Since(d.effort.began) > midst && drain > midst
	if f.Inline || f.Ticket != 0 || f.Failures > 0 || len(order.Segment.Bases) > 0 || link.Rate == 0 || !deep && !slack {
		return func(context.Context) {}
	}
	l := d.lookups[f.Backlog]
	if l == nil {
		l = &sharedLookup{done: make(chan struct{})}
		d.lookups[f.Backlog] = l
		d.wg.Go(func() { d.runLookup(f.Backlog) })
	}
	first := len(l.names)
	l.names = append(l.names, order.Segment.Names...)
	return func(ctx context.Context) {
		select {
		case <-l.done:
		case <-ctx.Done():
			return
		}
		order.LookedUp = l.presence != nil
		if !order.LookedUp {
			return
		}
		for i := range order.Segment.Names {
			if l.presence[first+i].State != store.Absent {
				order.Unneeded = append(order.Unneeded, make([]bool, len(order.Segment.Names)-len(order.Unneeded))...)
				order.Unneeded[i] = true
			}
		}
	}
}

func (d *director) runLookup(backlog bool) {
	wait.Sleep(d.ctx, gatherFor)
	d.mu.Lock()
	l := d.lookups[backlog]
	delete(d.lookups, backlog)
	d.mu.Unlock()
	defer close(l.done)
	ctx, cancel := context.WithTimeout(d.ctx, 4*gatherFor)
	defer cancel()
	l.presence, _ = d.Store.Locator.Have(ctx, l.names, d.Group.Committed()) // Otherwise each node asks for itself.
}
