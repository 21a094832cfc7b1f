package schedule

// linkSet has a bit for each of the scheduler's links.
type linkSet uint64

// linksWhere returns those in reach of which that is true.
func (s *Scheduler) linksWhere(is func(*Link) bool) (links linkSet) {
	for i, l := range s.links {
		if l.reachable && is(l) {
			links = links.with(i)
		}
	}
	return links
}

// capacityOf returns what some links can carry together, in bytes a second.
func (s *Scheduler) capacityOf(links linkSet) (rate float64) {
	for i, l := range s.links {
		if links.has(i) {
			rate += l.speed()
		}
	}
	if rate == 0 {
		return 0
	}
	return Tighter(rate, s.inbound.rate)
}

// capOf returns the cap on some links together, or zero if there is none.
func (s *Scheduler) capOf(links linkSet) (limit float64) {
	for i, l := range s.links {
		if links.has(i) {
			if l.limit.rate == 0 {
				return s.inbound.rate
			}
			limit += l.limit.rate
		}
	}
	return min(limit, Tighter(limit, s.inbound.rate))
}

func (links linkSet) has(i int) bool { return links&(1<<(i%64)) != 0 }

func (links linkSet) with(i int) linkSet { return links | 1<<(i%64) }
