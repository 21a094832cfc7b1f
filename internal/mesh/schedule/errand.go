package schedule

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Errand fetches a manifest that collection needs, whether or not its snapshot is wanted. It goes first
// in history's share of the links. done is closed when each segment has arrived or been given up. EndErrand must follow.
func (s *Scheduler) Errand(id record.ID, holders []string, p Plan) (t *Transfer, done <-chan struct{}) {
	t = s.newErrand(id, holders)
	s.askPlan(t, p)
	return t, t.errand
}

func (s *Scheduler) newErrand(id record.ID, holders []string) *Transfer {
	s.sequence++
	t := &Transfer{Snapshot: Snapshot{ID: id}, stage: active, class: history, sequence: s.sequence, holders: holders, errand: make(chan struct{})}
	s.errands[t] = struct{}{}
	return t
}

// EndErrand gives up what is left of one, but for the segments that are under way.
func (s *Scheduler) EndErrand(t *Transfer) {
	delete(s.errands, t)
	s.stop(t, gone)
}

// IsErrand reports whether Errand made the transfer.
func (t *Transfer) IsErrand() bool { return t.errand != nil && t.Batch == nil }

// NextAdmitted is NextFetch for a site that has no room for copies.
func (s *Scheduler) NextAdmitted(now time.Time) (Fetch, bool) {
	return s.next(now, func(seg *Segment) bool { return seg.Transfer.admitted })
}

// Admit has NextAdmitted start the segments of one pending snapshot, in place of any earlier one. That is then hurried.
func (s *Scheduler) Admit(id record.ID) {
	if t := s.admitted; t != nil {
		t.admitted = false
		s.reclass(t, t.class, t.need)
	}
	if s.admitted = s.byID.get(id); s.admitted != nil {
		t := s.admitted
		s.leave(t)
		t.admitted = true
		s.reclass(t, urgent, t.need)
		s.activate(t)
	}
}

// Admitted returns that snapshot while it is pending, and otherwise zero.
func (s *Scheduler) Admitted() record.ID {
	if s.admitted == nil || s.admitted.stage == gone {
		return record.ID{}
	}
	return s.admitted.ID
}

// IsAdmitted reports whether the transfer is that snapshot's.
func (t *Transfer) IsAdmitted() bool { return t.admitted }
