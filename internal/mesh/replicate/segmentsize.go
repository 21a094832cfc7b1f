package replicate

import (
	"time"

	"github.com/meshvault/meshvault/internal/mesh/schedule"
)

// A segment costs several calls at each site, which come to half of what a mebibyte of noise costs there.
// So while the links are fast and far behind, a long stretch of noise is cut into larger ones.
const (
	// A segment may take longestSegment on a site's fastest link, and have up to largestSegment bytes.
	longestSegment, largestSegment = 100 * time.Millisecond, 4 << 20
	// leastBehind is the bytes that must wait at a node for the links to count as far behind.
	leastBehind = 8 << 20
)

// maxSegment returns the largest segment that this site wants. It needs the director's mutex.
func (d *director) maxSegment() int {
	rate := 0.0
	for _, site := range d.holders.listening {
		if link := d.queue.Link(site).Stats(); link.Rate > 0 {
			rate = max(rate, link.Speed)
		}
	}
	return int(min(schedule.Tighter(rate, siteCap(*d.limits.Load(), d.site))*longestSegment.Seconds(), largestSegment))
}

// largestCut returns the size up to which an upload's noise may now be cut.
func (r *Replicator) largestCut() int {
	if r.bodies.waiting() < leastBehind {
		return segmentSize
	}
	return max(r.wantedSegment(), segmentSize)
}

// wantedSegment returns the largest that all other sites want. Less than segmentSize means that one has only slow links.
func (r *Replicator) wantedSegment() int {
	size := largestSegment
	for _, p := range r.Peers.all() {
		p.outbox.mu.Lock()
		size = min(size, p.outbox.last.MaxSegment)
		p.outbox.mu.Unlock()
	}
	return size
}

// nextCut returns the size of the next segment of so many bytes. An upload ends
// in small ones whatever the largest is, so that the links can end a night together.
func nextCut(left, largest int) int {
	if half := min(left/2, largest); half > segmentSize {
		return half
	}
	return left / max(1, (left+segmentSize/2)/segmentSize) // Equal parts leave no small remainder.
}
