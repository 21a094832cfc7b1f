package gossip

import (
	"sync"
	"time"
)

// A record must follow all that its author held. So if one site has read more of a returned site's backlog than another,
// its fresh records wait there until the other has caught up. The links that send a long backlog therefore keep abreast.
// See journal/reading-a-backlog.md.
const (
	// A link waits for one that has over abreast more records left, but not for one that has over outOfSight more.
	abreast, outOfSight = 128, 8 * FarBehind
	// Nor does it wait for one whose peer has taken nothing for stalledAfter.
	stalledAfter = 2 * time.Second
	// After a batch it waits at most holdPerRecord for each of its records, so it always sends a thousand a second.
	holdPerRecord = time.Millisecond
)

// convoy is where a leader's links to sites that are far behind have got to.
type convoy struct {
	mu     sync.Mutex
	places map[string]place
}

// place is where one link has got to.
type place struct {
	// left is how many records of a long backlog it has yet to send or wait at its peer, or zero if it has none to send.
	left uint64
	// moved is when it began that backlog, or its peer last took a batch.
	moved time.Time
}

// note takes the place of the link to a site. It reports whether that link has others in sight, and whether it is ahead of one.
func (c *convoy) note(site string, own place, now time.Time) (accompanied, ahead bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.places == nil {
		c.places = map[string]place{}
	}
	c.places[site] = own
	for name, other := range c.places {
		apart := max(own.left, other.left) - min(own.left, other.left)
		if name != site && min(own.left, other.left) > 0 && apart <= outOfSight && now.Sub(other.moved) < stalledAfter {
			accompanied, ahead = true, ahead || other.left > own.left+abreast
		}
	}
	return accompanied, ahead
}
