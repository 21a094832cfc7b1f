package schedule

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
)

// A page of a plan takes usualPlan of a link's room until some have come, and then what those took, but at least leastPlan.
const usualPlan, leastPlan = 32 << 10, 1 << 10

// Plan asks a holder for the segments in which to fetch the manifest nodes by which Root differs from Base.
// It waits for a link as a segment does, and so do the segments that it names.
type Plan struct {
	Root, Base chunk.Name
	// From is the first node that is wanted. Skip is zero unless the holder has said so.
	From chunk.Name
	Skip int
	// Chains, unless nil, take the place of the rest. Their plan has one page.
	Chains []Chain
}

// Chain is snapshots whose manifests are each wanted as a difference from the one before, and the first from the tree Base.
type Chain struct {
	Base      chunk.Name  `cbor:"1,keyasint"`
	Snapshots []record.ID `cbor:"2,keyasint"`
}

// Page is the answer to a Plan.
type Page struct {
	Wants []Want
	// Data is the expected bytes of the files' chunks that those nodes add.
	Data int64
	// Next is nil after the last page.
	Next *Plan
}

// askPlan queues a page behind all of the transfer's segments.
func (s *Scheduler) askPlan(t *Transfer, p Plan) {
	t.page++
	name, size := slices.Concat(p.Root[:], p.Base[:], p.From[:]), usualPlan
	for _, c := range p.Chains {
		name, size = append(name, c.Snapshots[0][:]...), size+plannedEach*len(c.Snapshots)
	}
	s.add(t, Want{ID: chunk.Sum(name), Size: size, Plan: &p}, s.budgetOf(t))
}

// Planned takes the place of Fetched and Stored for a page of a plan, and queues what it names.
func (s *Scheduler) Planned(now time.Time, seg *Segment, moved int, overhead time.Duration, page Page) {
	defer s.Stored(seg)
	if seg.Plan.Chains == nil {
		s.planSize += (moved - s.planSize) / 8
	}
	seg.flight.full = false // Its few bytes may have taken the sender long.
	s.Fetched(now, seg, moved, overhead)
	t := seg.Transfer
	if t.stage != active || t.asleep {
		return
	}
	need, more := page.Data, page.Next != nil
	for _, w := range page.Wants {
		need += int64(w.Size)
	}
	// Nodes that came with the page need no place in the order, and the next check knows the need better.
	brought := !more && len(page.Wants) == 1 && page.Wants[0].Body != nil
	if seg.Plan.Skip == 0 {
		t.described = 0
		if !brought && t.errand == nil && !s.place(now, t, need, more) {
			return
		}
	}
	if t.Batch != nil {
		s.reclass(t, t.class, t.need+need)
	}
	t.described += page.Data
	for _, w := range page.Wants {
		s.add(t, w, s.budgetOf(t)).sender = seg.flight.link.Site
	}
	if more {
		s.askPlan(t, *page.Next)
	}
	s.fit(s.budgetOf(t), t)
}
