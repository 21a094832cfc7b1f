package schedule

import (
	"maps"
	"slices"
	"time"
)

// linkSet has a bit for each of the scheduler's links.
type linkSet uint64

// linksWhere returns those in reach of which that is true.
func (s *Scheduler) linksWhere(is func(*Link) bool) (links linkSet) {
	for i, l := range s.links {
		if l.reachable && is(l) {
			links |= 1 << (i % 64)
		}
	}
	return links
}

// ETA returns how long it will take to fetch what the sites in reach can supply. Some of that
// only some links can carry, so it goes by the set of links that is worst off.
// It takes time in proportion to the pending snapshots and their segments.
func (s *Scheduler) ETA() (eta time.Duration) {
	owed := map[linkSet]int64{}
	for _, l := range s.links {
		if l.load > 0 {
			owed[s.linksWhere(func(other *Link) bool { return other == l })] += l.load
		}
	}
	for t := range s.busy {
		for seg := range t.segments {
			if seg.state == waiting {
				owed[s.linksWhere(func(l *Link) bool { return seg.source(l) != nil })] += int64(seg.Size)
			}
		}
	}
	for _, t := range s.byID {
		known, guessed := s.unqueued(t)
		owed[s.linksWhere(func(l *Link) bool { return t.isAt(l.Site) })] += known + guessed
	}
	delete(owed, 0)
	// Each set that some work is left to is judged, and so are all of them together.
	sets := slices.Collect(maps.Keys(owed))
	var all linkSet
	for _, links := range sets {
		all |= links
	}
	for _, links := range append(sets, all) {
		var bytes int64
		for only, n := range owed {
			if only&^links == 0 {
				bytes += n
			}
		}
		eta = max(eta, TimeFor(bytes, s.capacityOf(links)))
	}
	return eta
}

// capacityOf returns what some links can carry together, in bytes a second.
func (s *Scheduler) capacityOf(links linkSet) (rate float64) {
	for i, l := range s.links {
		if links&(1<<(i%64)) != 0 {
			rate += l.speed()
		}
	}
	if rate == 0 {
		return 0
	}
	return Tighter(rate, s.inbound.rate)
}
