package replicate

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
)

// The queue calls for savings only once it has formed, and only at the site that has it. But a mesh whose links ended the last
// night will have the same tonight. All of its sites then make every saving from the first byte. journal/savings-from-the-start.md has the figures.
const (
	allSavings = segment.Open | segment.Strong
	// The links have ended a night if they had a queue of longQueue. That is remembered for queueMemory, which reaches through the next.
	longQueue, queueMemory = time.Minute, 36 * time.Hour
	// One processor codes faster than a link of slowLink bytes a second carries, so on such links any queue above slowQueue counts.
	slowLink, slowQueue = 8e6, 3 * time.Second
)

// linkBound tells whether a site's links, and not its nodes or the round trips, end its nights. It outlasts a pause in the work.
type linkBound struct {
	// long is when the site last had a long queue, and slow when it last had one on links that still seem slow.
	long, slow time.Time
}

// note takes a proven queue, and the rate of the site's fastest link.
func (b *linkBound) note(now time.Time, queue time.Duration, fastest float64) {
	if queue >= longQueue {
		b.long = now
	}
	if fastest >= slowLink {
		b.slow = time.Time{}
	} else if queue > slowQueue {
		b.slow = now
	}
}

func (b *linkBound) holds(now time.Time) bool {
	return min(now.Sub(b.long), now.Sub(b.slow)) < queueMemory
}

// peerIsLinkBound reports whether another site in reach has last said so of itself.
func (r *Replicator) peerIsLinkBound() bool {
	return slices.ContainsFunc(r.Peers.all(), func(p *peer) bool {
		p.outbox.mu.Lock()
		said := p.outbox.last.LinkBound
		p.outbox.mu.Unlock()
		return said && p.listens()
	})
}

// assuredSavings returns those that are made whatever the queue. What one site has coded serves the others, who pay only for decoding it.
func (d *director) assuredSavings(now time.Time) segment.Effort {
	if d.effort.bound.holds(now) || d.peerIsLinkBound() {
		return allSavings
	}
	return segment.Quick
}
