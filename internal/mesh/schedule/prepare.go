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
	// leastAwaited and mostAwaited bound the wait for a segment's opening. Below the first, the bytes that it saves are worth more than the time.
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

// postponement is what a segment remembers of its sender's preparing it.
type postponement struct {
	// times counts the answers that said so. The latest came over link.
	times int
	link  *Link
	// awaited sums the waits that ended without a body. Those for a turn on a link hold nothing up, and don't count.
	awaited time.Duration
	// mostOwed is the most bytes that a link had to carry at any of those times, if nothing were opened.
	mostOwed int64
	// announced says that a body has got ready since the segment last started.
	announced bool
}

// Postpone frees a segment's room on its link, since its sender is preparing it. It will come from NextFetch again.
func (s *Scheduler) Postpone(now time.Time, seg *Segment) {
	s.land(seg, 0)
	t, p, l := seg.Transfer, &seg.postponed, seg.flight.link
	if l == nil {
		l = s.linkOfSender(seg)
	}
	t.moved, t.stuck = now, false
	t.preparations.bytes += int64(seg.Size)
	l.preparing += int64(seg.Size)
	seg.state = preparing
	p.times, p.link = p.times+1, l
	p.mostOwed = max(p.mostOwed, l.waiting.upTo(history)+l.load+l.preparing)
	if p.announced {
		s.prepared(seg)
		return
	}
	times := p.times
	wait := min(firstReminder<<min(times-1, 8), lastReminder, max(s.awaitFor(seg)-p.awaited, time.Second))
	s.at(now.Add(wait), func(time.Time) {
		if seg.state == preparing && p.times == times {
			p.awaited += wait
			s.prepared(seg)
		}
	})
}

// awaitFor returns how long a segment's opening is awaited: as long as its holders' links would take to carry it whole, with all that they owed.
func (s *Scheduler) awaitFor(seg *Segment) time.Duration {
	holders := s.linksWhere(func(l *Link) bool {
		from := seg.source(l)
		return from != nil && !from.Coming
	})
	all := s.Owed()
	for _, l := range s.links {
		all += l.preparing
	}
	sending := max(TimeFor(seg.postponed.mostOwed, s.capacityOf(holders)), TimeFor(all, s.inbound.rate))
	return min(max(sending, leastAwaited), mostAwaited)
}

// overdue reports whether to ask for a segment unopened. That is judged as the request starts,
// since until then the body may get ready, and the links may turn out slower than was thought.
func (s *Scheduler) overdue(seg *Segment) bool {
	p := &seg.postponed
	return p.times > 0 && !p.announced && p.awaited >= s.awaitFor(seg)
}

// noteReady takes the word of a site that it has a segment's body at hand.
func (s *Scheduler) noteReady(seg *Segment) {
	seg.postponed.announced = true // If the segment moves, the word has overtaken the answer.
	if seg.state == preparing {
		s.prepared(seg)
	}
}

// prepared puts a postponed segment back in the queue.
func (s *Scheduler) prepared(seg *Segment) {
	t, p := seg.Transfer, &seg.Transfer.preparations
	seg.postponed.link.preparing -= int64(seg.Size)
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
	if p.bytes < maxPreparing || e.seg.postponed.times > 0 || !e.seg.Segment.MayOpen() {
		return false
	}
	p.held = append(p.held, heldEntry{q.queues[c].pop(), q})
	return true
}
