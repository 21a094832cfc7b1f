package schedule

import "time"

// Opening a compressed file may take its sender far longer than the link would take for the result. The sender
// then says that it is preparing the segment, and announces it when it is ready. Meanwhile the link carries other work.
const (
	// maxPreparing bounds the expected bytes of a transfer that are being prepared. That keeps all of a site's nodes at work on one file.
	maxPreparing = 96 << 20
	// A segment that has not been announced is asked for again after firstReminder, and after twice as long up to lastReminder.
	firstReminder, lastReminder = 10 * time.Second, 40 * time.Second
	// PreparedFor is how long after the last request a sender must go on.
	PreparedFor = 3 * lastReminder
	// A segment is asked for unopened once it has been awaited for as long as the links would take to get to it and carry
	// it whole, within these bounds. Below the first, the bytes that opening saves are worth more than the time.
	leastAwaited, mostAwaited = 3 * firstReminder, 10 * time.Minute
)

// preparations are those of one transfer.
type preparations struct {
	bytes int64
	// held are the entries that wait for bytes to fall.
	held []heldEntry
}

type heldEntry struct {
	entry
	in *linkQueue
}

// Postpone frees a segment's room on its link, since its sender is preparing it. It will come from NextFetch again.
func (s *Scheduler) Postpone(now time.Time, seg *Segment) {
	s.land(seg, 0)
	t := seg.Transfer
	t.moved, t.stuck = now, false
	t.preparations.bytes += int64(seg.Size)
	seg.state = preparing
	if seg.postponed == 0 {
		seg.awaited = now
	}
	if seg.postponed++; seg.announced {
		s.prepared(seg)
		return
	}
	times := seg.postponed
	s.at(now.Add(min(firstReminder<<min(times-1, 8), lastReminder)), func(now time.Time) {
		if seg.state == preparing && seg.postponed == times {
			sending := TimeFor(s.Owed()+t.preparations.bytes, s.Capacity())
			seg.Unopened = now.Sub(seg.awaited) >= min(max(sending, leastAwaited), mostAwaited)
			s.prepared(seg)
		}
	})
}

// noteReady takes the word of a site that it has a segment's body at hand.
func (s *Scheduler) noteReady(seg *Segment) {
	if seg.state == preparing {
		s.prepared(seg)
	} else {
		seg.announced = seg.state == moving // It may overtake the answer.
	}
}

// prepared puts a postponed segment back in the queue.
func (s *Scheduler) prepared(seg *Segment) {
	t, p := seg.Transfer, &seg.Transfer.preparations
	seg.announced = false
	if p.bytes -= int64(seg.Size); p.bytes < maxPreparing*3/4 {
		for _, e := range p.held {
			if !e.stale() {
				e.in.queues[e.seg.class].push(e.entry)
			}
		}
		p.held = nil
	}
	if t.asleep || t.stage != active && t.stage != offered {
		s.remove(seg)
		return
	}
	s.queue(seg)
}

// LimitUnopened lets a link take a segment that could be opened only while it then carries at most so many bytes. Zero lifts the limit.
func (s *Scheduler) LimitUnopened(bytes int64) { s.unopened = bytes }

func (s *Scheduler) savedForOpening(seg *Segment, l *Link) bool {
	return s.unopened > 0 && l.load+int64(seg.Size) > s.unopened && seg.Segment.MayOpen()
}

// holdsBack sets the first entry of a class aside, if it might add to a transfer's preparations and those are enough.
func (q *linkQueue) holdsBack(c class, e entry) bool {
	p := &e.seg.Transfer.preparations
	if p.bytes < maxPreparing || e.seg.postponed > 0 || !e.seg.Segment.MayOpen() {
		return false
	}
	p.held = append(p.held, heldEntry{q.queues[c].pop(), q})
	return true
}
