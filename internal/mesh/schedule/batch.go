package schedule

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// A small snapshot that is fetched alone costs ten times what its bytes do, in checks, requests, packs and entries
// of the log. So those of a backlog are fetched in batches, which share all that. See journal/batches-of-snapshots.md.
//
// A batch only stands in for its transfers' first checks. What it has not listed at its end goes on as if it had never been.

// BatchSize is the most snapshots in a batch.
const BatchSize = 256

const (
	// A batch has at least leastBatch snapshots, unless the backlog would fill one. Otherwise a backlog that comes in
	// a trickle would all go alone. A gap of history joins a batch whole, if it has at most longestGap.
	leastBatch, longestGap = 4, 128
	// Its Room is what its holders' links carry in batchTime, but between smallNeed and mostRoom bytes.
	batchTime, mostRoom = 2 * time.Second, 16 << 20
	// batchFailures ends a segment of a batch. One snapshot may be to blame, and the others must not wait for it.
	batchFailures = 2
	// A snapshot that a batch has failed joins no other for firstBar, which doubles each time. A link may have been to blame.
	firstBar = 2 * time.Second
	// Even if a lane is full, any set of holders may have ownBatches in it, so that none waits for another's slow link.
	// A full lane is searched for such each searchEvery.
	ownBatches, searchEvery = 2, 500 * time.Millisecond
	// plannedEach is the room on a link that each snapshot adds to a batch's plan.
	plannedEach = 512
)

// Batch is small snapshots that the same sites list.
type Batch struct {
	// Runs have snapshots of one job, which are neighbours in it, the oldest first.
	Runs    [][]*Transfer
	Holders []string
	// Room is about the most bytes that one of its checks should ask for. Their own costs fit, but they may lack their parents' too.
	Room int64

	class class
	// starters are those that were active. Each of the others is in the gap of one.
	starters []*Transfer
	count    int
	cost     int64
}

// batchLane has the batches of one class, so that no job's newest snapshot waits for history.
type batchLane struct {
	// next has as its starters the transfers that wait for a batch. Some may have left.
	next    Batch
	running []*Batch
	// searched is when it was last found that only the holders of running batches have more to send.
	searched time.Time
}

// LimitBatches sets how many batches of each class may be under way, but for ownBatches. With zero, each snapshot goes alone.
func (s *Scheduler) LimitBatches(most int) { s.mostBatches = most }

// leftToBatch reports whether a batch will take the place of the transfer's check.
func (s *Scheduler) leftToBatch(t *Transfer) bool {
	begun := t.check != nil || t.passes > 0 || t.recheck || t.segments.len() > 0
	// A job's second lead goes alone, so that a third never waits for a batch.
	missedLead := t.class != urgent && t.missed && !t.Offered() && len(t.of.leads) > 0 && t.of.leads[0] == t
	if begun || t.alone || !t.mayJoin() || t.class != history && !missedLead {
		t.batch = nil
	} else if next := &s.batches[t.class].next; t.batch != nil && t.batch.class != t.class || t.batch == nil && s.mostBatches > 0 {
		t.batch, next.class, next.starters = next, t.class, append(next.starters, t)
	}
	return t.batch != nil
}

func (t *Transfer) mayJoin() bool {
	return !t.Cumulative && t.Cost < smallNeed && (t.sides == nil || len(t.sides[0])+len(t.sides[1]) < longestGap)
}

// gap returns the transfer amid the history that waits for it.
func (t *Transfer) gap() []*Transfer {
	if t.sides == nil {
		return []*Transfer{t}
	}
	return slices.DeleteFunc(slices.Concat(t.sides[1], []*Transfer{t}, t.sides[0]), func(other *Transfer) bool {
		return other != t && (other.stage != queued || other.of.newest == other)
	})
}

// NextBatch returns snapshots that should be fetched together, or nil. EndBatch must follow. It should be called before NextCheck.
func (s *Scheduler) NextBatch(now time.Time) *Batch {
	s.fillGaps()
	for i := range s.batches {
		lane := &s.batches[i]
		crowded := s.mostBatches > 0 && len(lane.running) >= s.mostBatches
		for len(lane.next.starters) > 0 && (!crowded || now.Sub(lane.searched) >= searchEvery) {
			b := s.gather(now, lane, crowded)
			if crowded && b.count == 0 {
				lane.searched = now
			}
			if s.mostBatches > 0 && (b.count >= leastBatch || b.count > 0 && s.byID.len() >= BatchSize) {
				lane.running = append(lane.running, b)
				return b
			}
			for _, t := range b.starters {
				s.goAlone(t)
			}
		}
	}
	return nil
}

// gather takes the first that wait in a lane, and as many others as fit. If that is crowded, it passes over the holders that have their own batches.
func (s *Scheduler) gather(now time.Time, lane *batchLane, crowded bool) *Batch {
	running := map[linkSet]int{}
	for _, b := range lane.running {
		running[s.linksWhere(func(l *Link) bool { return slices.Contains(b.Holders, l.Site) })]++
	}
	b, holders := &Batch{class: lane.next.class}, linkSet(0)
	full := false
	lane.next.starters = slices.DeleteFunc(lane.next.starters, func(t *Transfer) bool {
		if t.batch != &lane.next || full {
			return t.batch != &lane.next
		}
		gap := t.gap()
		shared, cost := s.sharedHolders(now, gap)
		room := min(max(int64(s.capacityOf(shared)*batchTime.Seconds()), smallNeed), mostRoom)
		switch {
		case shared == 0 || cost > room:
			s.goAlone(t)
			return true
		case b.count > 0 && shared != holders, crowded && running[shared] >= ownBatches:
			return false
		case b.count+len(gap) > BatchSize || b.cost+cost > room:
			full = true
			return false
		case b.count == 0:
			holders, b.Room = shared, room
		}
		t.batch, b.starters, b.count, b.cost = b, append(b.starters, t), b.count+len(gap), b.cost+cost
		b.addRuns(gap)
		return true
	})
	for i, l := range s.links {
		if holders.has(i) {
			b.Holders = append(b.Holders, l.Site)
		}
	}
	return b
}

// sharedHolders returns the links that could bring all of a gap in a batch, and its cost.
func (s *Scheduler) sharedHolders(now time.Time, gap []*Transfer) (holders linkSet, cost int64) {
	for _, t := range gap {
		if cost += t.Cost; !t.mayJoin() || now.Before(t.barredUntil) {
			return 0, 0
		}
	}
	return s.linksWhere(func(l *Link) bool {
		return !l.Stalled(now) && !slices.ContainsFunc(gap, func(t *Transfer) bool { return !t.isAt(l.Site) })
	}), cost
}

func (b *Batch) addRuns(gap []*Transfer) {
	runs := map[*job]int{}
	for _, t := range gap {
		if _, begun := runs[t.of]; !begun {
			runs[t.of], b.Runs = len(b.Runs), append(b.Runs, nil)
		}
		b.Runs[runs[t.of]] = append(b.Runs[runs[t.of]], t)
	}
}

func (s *Scheduler) goAlone(t *Transfer) {
	t.alone = true
	s.advance(t)
}

// BatchErrand fetches segments for a batch, and those that a plan names unless that is nil. It is otherwise like Errand.
// Its Failures count the segments that have been given up.
func (s *Scheduler) BatchErrand(b *Batch, wants []Want, p *Plan) (t *Transfer, done <-chan struct{}) {
	first := b.Runs[0][0]
	t = s.newErrand(first.ID, b.Holders)
	t.Backup, t.MadeAt, t.Batch = first.Backup, first.MadeAt, b
	t.class, t.missed, t.entered = b.class, true, true
	for _, w := range wants { // It takes its place in the order as one snapshot that needs all that.
		t.need += int64(w.Size)
	}
	if p != nil {
		s.askPlan(t, *p)
	}
	for _, w := range wants {
		s.add(t, w, s.budgetOf(t))
	}
	s.advance(t)
	return t, t.errand
}

// EndBatch takes the Outcome of each snapshot: Over, Unwanted, Failed if it must go alone, or else Again.
func (s *Scheduler) EndBatch(now time.Time, b *Batch, outcomes map[record.ID]Outcome) {
	lane := &s.batches[b.class]
	lane.running = slices.DeleteFunc(lane.running, func(other *Batch) bool { return other == b })
	for _, t := range slices.Concat(b.Runs...) {
		if o, known := outcomes[t.ID]; known && o == Over || o == Unwanted {
			s.finish(now, t, o == Over)
		} else if o != Again {
			t.barredUntil = now.Add(firstBar << min(t.failedBatches, 16))
			t.failedBatches++
		}
	}
	for _, t := range b.starters {
		if t.batch == b {
			t.batch, t.alone = nil, now.Before(t.barredUntil)
			s.advance(t)
		}
	}
}
