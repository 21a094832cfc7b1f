package schedule

// budget bounds the names in the queue, and so the memory. The transfers that are furthest
// from their turn drop their segments and sleep, and find them again by a further check.
type budget struct {
	used, limit int
	// asleep may also hold transfers that have woken.
	asleep heap[*Transfer]
}

func newBudget(limit int) budget {
	return budget{limit: limit, asleep: heap[*Transfer]{less: (*Transfer).before}}
}

func awake(t *Transfer) bool { return !t.asleep }

func (b *budget) firstAsleep() (*Transfer, bool) { return b.asleep.first(awake) }

// budgetOf returns the one for the segments that a transfer's checks and plans ask for.
func (s *Scheduler) budgetOf(t *Transfer) *budget {
	switch {
	case t.errand != nil:
		return &s.memory.errands
	case t.class == history:
		return &s.memory.history
	}
	return &s.memory.newest
}

// fit makes room for the segments that t has just got.
func (s *Scheduler) fit(b *budget, t *Transfer) {
	if first, ok := b.firstAsleep(); ok && first.before(t) && t.dataPages <= 1 && b.used > b.limit/2 {
		s.sleep(b, t)
	}
	for b.used > b.limit {
		var last *Transfer
		others := false
		for other := range s.busy.keys() {
			if other.budget == b && other.names > 0 && other.stage == active && !other.asleep {
				others = last != nil
				if last == nil || last.before(other) {
					last = other
				}
			}
		}
		if !others || last.class == urgent {
			return
		}
		s.sleep(b, last)
	}
}

func (s *Scheduler) sleep(b *budget, t *Transfer) {
	s.release(t)
	t.asleep, t.Resume, t.passes, t.reserve = true, Resume{}, 0, t.names
	s.dropWaiting(t)
	b.asleep.push(t)
}

// wakeSleepers wakes the transfers that are next in turn, as far as there is room for what they had.
func (s *Scheduler) wakeSleepers(b *budget) {
	for t, ok := b.firstAsleep(); ok && b.used < b.limit/2; t, ok = b.firstAsleep() {
		t.asleep, t.reserved = false, b
		b.used += t.reserve
		s.advance(t)
	}
}

// release gives up the room that was kept for a transfer's check.
func (*Scheduler) release(t *Transfer) {
	if t.reserved != nil {
		t.reserved.used -= t.reserve
		t.reserved = nil
	}
}
