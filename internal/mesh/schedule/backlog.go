package schedule

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Tonight's data competes with other traffic for its share of a link, and a backlog makes way. Which of the two a segment
// is never depends on the queue, which is hours long in an ordinary night. journal/tonights-share.md has the options.

// tonightFor is how long after its commit a snapshot whose backup was not heard can still be tonight's.
const tonightFor = 24 * time.Hour

// wasMissed reports whether a snapshot that has just become pending needs data of earlier nights: it is old, or it builds on
// one that the site has missed or will never get. Offers alone can't tell. A new leader has heard none, and a site takes no more
// once its memory for them is full, which happens within the first hour of a large night.
func (s *Scheduler) wasMissed(now time.Time, t *Transfer) bool {
	return t.Unbounded || t.baseless || !t.Offered() && now.Sub(t.Time) > tonightFor || slices.ContainsFunc(t.Parents, func(id record.ID) bool {
		parent := s.byID.get(id)
		return parent != nil && (parent.missed || !parent.Offered())
	})
}

// isLate reports whether a job's newest snapshot is of an earlier night: it is old, or came in a backlog of records.
// A bucket's seals never are, since tonight's needs all that they do.
func (s *Scheduler) isLate(t *Transfer) bool {
	h := s.holds.get(t.MadeAt)
	return !t.Offered() && !t.Cumulative && (t.Arrived.Sub(t.Time) > tonightFor || h != nil && h.ours.brought(t))
}

// Old reports whether the transfer is of an earlier night, and nobody waits for it.
func (t *Transfer) Old() bool { return t.class >= late }

// lift moves a late lead that is well under way into the round, since one of tonight's snapshots waits for it.
func (s *Scheduler) lift(lead *Transfer) {
	s.reclass(lead, s.round.admit(lead, lead.need), lead.need)
	s.advance(lead)
}

// isBacklog reports whether the segment is of a superseded snapshot, or is part of what its snapshot has missed.
func (seg *Segment) isBacklog() bool {
	return seg.class >= late || seg.class != urgent && !seg.Offered && seg.Transfer.missed
}
