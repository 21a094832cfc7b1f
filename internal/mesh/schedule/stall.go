package schedule

import (
	"slices"
	"time"
)

const (
	// firstStall is how long a link may bring nothing before its requests go to other holders.
	firstStall = 5 * time.Second
	// avoidFor is how long a link that has stalled gets only what no other has.
	avoidFor = 30 * time.Second
)

// StallTime returns how long a request may wait on a link that brings nothing, after that many failed tries.
// It grows, since the only holder may just be slow to begin.
func StallTime(tries int) time.Duration { return firstStall << min(tries, 6) }

// Failed notes that a request which began at that time has failed.
func (l *Link) Failed(began, now time.Time) {
	if now.Sub(began) >= firstStall {
		l.stalled = now
	}
}

// Stalled reports whether requests have lately waited on the link in vain, although its site is in reach.
func (l *Link) Stalled(now time.Time) bool { return now.Sub(l.stalled) < avoidFor }

// flows reports whether work may be left to the link.
func (l *Link) flows(now time.Time) bool { return l.usable(now) && !l.Stalled(now) }

func (seg *Segment) flowsElsewhere(now time.Time) bool {
	return slices.ContainsFunc(seg.sources, func(from source) bool { return !from.Coming && from.link.flows(now) })
}

// stranded reports whether a holder of the snapshot has stalled, and no other is in reach. Nothing waits for such a snapshot.
func (s *Scheduler) stranded(now time.Time, t *Transfer) (stalled bool) {
	for _, l := range s.links {
		if l.reachable && t.isAt(l.Site) {
			if stalled = l.Stalled(now); !stalled {
				break
			}
		}
	}
	return stalled
}

// passStranded starts what waits for stranded snapshots. Those that are under way go on trying,
// and so show when their links work again. The history that was shelved then takes its turn.
func (s *Scheduler) passStranded(now time.Time) {
	for _, t := range slices.Collect(s.busy.keys()) {
		if t.stage == active && t.errand == nil && !t.asleep && s.stranded(now, t) {
			s.openSides(t)
			s.steer(now, t.of)
		}
	}
	var freed []*Transfer
	for t := range s.shelved.keys() {
		if t.stage == resting && t.of.newest != t && s.stranded(now, t) {
			continue
		}
		if s.shelved.delete(t); t.stage == resting {
			freed = append(freed, t)
		}
	}
	s.enqueue(now, freed...)
}
