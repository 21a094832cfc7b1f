package schedule

import "slices"

// Datasets that have had their turn may together add one part in repeatShare
// to a round, and each may take that part of what is left of it.
const repeatShare = 4

// round gives each dataset one turn, so that none starves when hosts write more than the
// links carry. Within a round the smallest need goes first.
//
// A round may last days, as after a long cut, so a snapshot that is small beside it
// joins it even if its dataset has had a turn.
type round struct {
	served set[Dataset]
	// credit is the bytes that such snapshots may still take.
	credit int64
	// next are the transfers that wait for the following round. Some may have left.
	next []*Transfer
}

// admit returns the class of a dataset's newest snapshot.
func (r *round) admit(t *Transfer, need int64) class {
	switch _, served := r.served[t.Dataset]; {
	case !served:
		r.served[t.Dataset] = struct{}{}
		r.credit += t.whole(need) / repeatShare
		t.hasTurn = true
	case t.Cumulative && t.each(need)*repeatShare <= r.credit:
		t.hasTurn = false
	case need*repeatShare <= r.credit || need == 0:
		r.credit -= need
		t.hasTurn = false
	default:
		r.next = append(r.next, t)
		return nextRound
	}
	return thisRound
}

// giveBack undoes the admission of a transfer that has hardly begun.
func (r *round) giveBack(t *Transfer) {
	if t.hasTurn {
		delete(r.served, t.Dataset)
		r.credit -= t.whole(t.need) / repeatShare
	} else if !t.Cumulative {
		r.credit += t.need
	}
}

// pay charges the credit with the bytes that have come of a Cumulative snapshot without a turn.
// A bucket draws on it all night, and its need is guessed as if nothing would compress.
func (r *round) pay(t *Transfer, moved int) {
	if t.Cumulative && t.class == thisRound && !t.hasTurn {
		r.credit -= int64(moved)
	}
}

// size gives a transfer its place, now that its need is known.
func (s *Scheduler) size(t *Transfer, need int64) {
	c := t.class
	if slices.Contains(t.of.leads, t) && c != late {
		if t.sized && t.class == thisRound { // Its offers had left something out.
			s.round.giveBack(t)
		}
		c = s.round.admit(t, need)
	}
	t.sized, t.found = true, 0
	s.reclass(t, c, need)
}

// turnRound begins the next round once all of this one has been asked for.
func (s *Scheduler) turnRound() {
	if len(s.round.served) == 0 && len(s.round.next) == 0 || s.waiting[thisRound] > 0 {
		return
	}
	if t, ok := s.memory.newest.firstAsleep(); ok && t.class == thisRound {
		return
	}
	next := s.round.next
	s.round = round{served: set[Dataset]{}}
	for _, t := range next {
		if t.stage == active && t.class == nextRound {
			s.reclass(t, s.round.admit(t, t.need), t.need)
		}
	}
	s.memory.newest.asleep.rebuild(awake)
}
