package schedule

import "time"

// Transfers returns about how many backups and snapshots are on their way.
func (s *Scheduler) Transfers() int { return max(s.busy.len(), s.uncommitted.len()) }

// HasSegments reports whether any is waiting, moving, being prepared or being stored.
func (s *Scheduler) HasSegments() bool { return s.busy.len() > 0 }

// queuedFor is how long beyond a round trip a segment must have waited to show what its link carries.
const queuedFor = 400 * time.Millisecond

// Observed returns Capacity, or less if the links that have a queue carry less than they did. That is
// known a second into a night, long before their rates are, but a stall of the nodes looks the same
// while it lasts.
func (s *Scheduler) Observed(now time.Time) float64 {
	var reachable, queued int
	var carried, remembered float64
	for _, l := range s.links {
		if !l.reachable {
			continue
		}
		reachable++
		if len(l.flying) == 0 || !l.flying[0].Exact || l.rate == 0 { // A new connection is slow at first.
			continue
		}
		waited := now.Sub(l.flying[0].flight.at) - l.roundTrip() - l.overhead
		if waited > queuedFor {
			queued, carried, remembered = queued+1, carried+l.progress(now), remembered+l.speed()
		}
	}
	if queued == 0 || queued == 1 && reachable > 1 { // One link tells nothing of the others.
		return s.Capacity()
	}
	return s.Capacity() * carried / remembered
}

// Slowed takes the word of Observed that the links together carry only so much, if that is far below their rates.
// One that is faster shows it with its next segment.
func (s *Scheduler) Slowed(capacity float64) (taken bool) {
	if share := capacity / s.Capacity(); share > 0 && share < 1.0/3 {
		for _, l := range s.links {
			l.rate *= share
		}
		return true
	}
	return false
}

// Carried takes the link's rate while it was busy, which it was for so long. That shows a fall even while
// senders are slow, when the window grows to cover their time and would take in the whole queue at the old rate.
func (l *Link) Carried(rate float64, busy time.Duration) (taken bool) {
	if taken = busy > queuedFor+lossTrips*l.trip && rate < l.rate/2; taken {
		l.rate = rate
	}
	return taken
}

// FetchedOpened is Fetched for a segment of compressed files that were opened. Its few bytes took
// the sender long, so they tell nothing of the link, and are a reason to ask for only a few times as many at once.
func (s *Scheduler) FetchedOpened(now time.Time, seg *Segment, moved int, overhead time.Duration) {
	seg.flight.full = false
	before := s.yield
	s.Fetched(now, seg, moved, overhead)
	s.yield, seg.Transfer.yield = before, yield{expected: 4, moved: 1}
}
