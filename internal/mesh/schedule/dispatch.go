package schedule

import (
	"cmp"
	"slices"
	"time"
)

const (
	// historyShare is the part of a link that earlier nights get while other work waits. History is mostly
	// deltas, in steps that follow one another, so what is left to the end can't fill the links.
	historyShare = 0.1
	// A link leaves a segment to another that has less than shortQueue of work, for at most leftFor.
	shortQueue, leftFor = 2 * time.Second, 3 * time.Second
	// A link is very slow beside another that is muchSlower times as fast, if it would take
	// muchLater than twice that one's time. A recall may waste a segment, so less is no reason.
	muchSlower, muchLater = 8, time.Second
	// A link that is too slow to be given anything gets one segment each probeEvery, and
	// at least probeTime for it, to find out whether it still is.
	probeEvery, probeTime = 10 * time.Second, 3 * time.Second
)

// Fetch is one try at a segment.
type Fetch struct {
	*Segment
	From Source
	// Inline says that its Body is to be used, so that no link is.
	Inline bool
	// Backlog says that it is none of tonight's data, and so makes way for other traffic.
	Backlog bool
	// Unopened says that its sender has taken too long to open its files.
	Unopened bool
	// Patience is how long it should take at the very most.
	Patience time.Duration
}

// Cap limits what all links together carry, in bytes a second. Zero lifts the limit.
func (s *Scheduler) Cap(rate float64) { s.inbound.rate = rate }

// Charge counts bytes against the caps that come from a site outside the queue, or returns them if negative.
// It reports how long they must wait for what has been counted before them.
func (s *Scheduler) Charge(now time.Time, site string, bytes int) (wait time.Duration) {
	for _, a := range []*allowance{&s.inbound, &s.Link(site).limit} {
		wait = max(wait, a.debt(now))
		a.spend(bytes)
	}
	return wait
}

// Capacity returns what the links in reach can carry together, in bytes a second.
func (s *Scheduler) Capacity() float64 {
	return s.capacityOf(s.linksWhere(func(*Link) bool { return true }))
}

// Drain returns how long the queue would take if nothing were added.
func (s *Scheduler) Drain() time.Duration { return TimeFor(s.Owed(), s.Capacity()) }

// FreshDrain is Drain without the bytes of a backlog.
func (s *Scheduler) FreshDrain() time.Duration {
	bytes := s.Owed() - s.waitingBacklog
	for _, l := range s.links {
		bytes -= l.old.load
	}
	return TimeFor(bytes, s.Capacity())
}

// Owed returns the bytes that wait for a link or are on one.
func (s *Scheduler) Owed() int64 { return s.owed(history) }

func (s *Scheduler) owed(c class) int64 {
	bytes := s.waiting.upTo(c)
	for _, l := range s.links {
		bytes += l.load
	}
	return bytes
}

// NextFetch starts one segment. It returns false when no link has both room and work.
// Fetched, Planned or Retry must follow.
func (s *Scheduler) NextFetch(now time.Time) (Fetch, bool) {
	return s.next(now, func(*Segment) bool { return true })
}

// NextFresh is NextFetch for a site that has no room for more of a backlog.
func (s *Scheduler) NextFresh(now time.Time) (Fetch, bool) {
	return s.next(now, func(seg *Segment) bool { return !seg.backlog })
}

// next starts a segment that is next in line, if it is allowed.
func (s *Scheduler) next(now time.Time, allowed func(*Segment) bool) (Fetch, bool) {
	if f, ok := s.nextUnasked(now, allowed); ok {
		return f, true
	}
	s.turnRound()
	if !s.inbound.open(now, s.inbound.rate/4) {
		return Fetch{}, false
	}
	// The link that would deliver soonest chooses first, so that a last segment does not take the slowest.
	slices.SortStableFunc(s.links, func(a, b *Link) int { return cmp.Compare(a.arrival(now, 0), b.arrival(now, 0)) })
	for _, l := range s.links {
		var seg *Segment
		room := l.room(now, s.Drain())
		if room {
			seg = s.choose(now, l)
		}
		if seg != nil && seg.class >= late && !allowed(seg) || !room && l.roomBesideBacklog(now) {
			seg = s.chooseFresh(now, l)
		}
		if seg != nil && allowed(seg) && !s.pastItsShare(now, seg, l) && !s.savedForOpening(seg, l) {
			return s.start(now, seg, l), true
		}
	}
	return Fetch{}, false
}

// nextUnasked starts a segment that needs no room on a link, since it has been sent already.
func (s *Scheduler) nextUnasked(now time.Time, allowed func(*Segment) bool) (Fetch, bool) {
	for {
		i := slices.IndexFunc(s.unasked, func(seg *Segment) bool { return seg.state != waiting || allowed(seg) })
		if i < 0 {
			return Fetch{}, false
		}
		seg := s.unasked[i]
		s.unasked[i] = s.unasked[0]
		s.unasked[0], s.unasked = nil, s.unasked[1:]
		if seg.state != waiting {
			continue
		}
		l := s.linkOfSender(seg)
		if seg.Body != nil {
			s.unqueue(seg)
			seg.state, seg.flight = moving, flight{}
			return Fetch{Segment: seg, From: Source{Site: l.Site}, Inline: true, Backlog: seg.backlog, Patience: l.patience()}, true
		}
		if seg.source(l) != nil {
			f := s.start(now, seg, l)
			seg.flight.at = now.Add(-l.trip) // when it would have been asked for
			return f, true
		}
	}
}

func (s *Scheduler) linkOfSender(seg *Segment) *Link {
	return s.Link(cmp.Or(seg.sender, seg.Transfer.origin))
}

func (s *Scheduler) start(now time.Time, seg *Segment, l *Link) Fetch {
	t, size, from := seg.Transfer, s.likely(seg), seg.source(l)
	unopened := s.overdue(seg)
	seg.postponed.announced = false
	onCredit := l.account(seg.class, size)
	l.shareWithOpeners(seg, size)
	if seg.Plan == nil && t.of != nil && seg.class.leads() {
		t.of.spent += int64(seg.Size)
	}
	for i := range seg.sources {
		if other := &seg.sources[i]; other.onTrial {
			other.recalled, other.onTrial = false, false
		}
	}
	s.unqueue(seg)
	t.moved = now
	probe := len(l.flying) == 0 && now.Sub(l.started) >= probeEvery
	seg.state, seg.flight = moving, l.start(now, seg, size)
	seg.flight.probe, seg.flight.onCredit = probe, onCredit
	s.inbound.spend(size)
	return Fetch{Segment: seg, From: from.Source, Backlog: seg.backlog, Unopened: unopened, Patience: l.patience() << seg.Failures}
}

// account gives the older classes that wait their share of a segment that starts. It reports whether that passes more urgent work.
func (l *Link) account(c class, size int) (onCredit bool) {
	if onCredit = c >= late && l.waiting.upTo(c-1) > 0; onCredit {
		l.credit[c] -= float64(size)
		return true
	}
	l.credit[c] = 0
	earned := float64(size) * historyShare / (1 - historyShare)
	if c < late && l.waiting[late] > 0 && l.waiting[history] > 0 {
		earned /= 2
	}
	for older := max(c+1, late); older <= history && c != urgent; older++ {
		if l.waiting[older] > 0 {
			l.credit[older] += earned
		}
	}
	return false
}

// likely returns the bytes that a segment will probably move. A delta's size is not
// known until it is made, and may be a hundredth of what was expected or four times it.
func (s *Scheduler) likely(seg *Segment) int {
	switch y := &seg.Transfer.yield; {
	case seg.Plan != nil && seg.Plan.Chains == nil:
		return min(max(s.planSize, leastPlan), seg.Size)
	case seg.Plan != nil || seg.Exact:
		return seg.Size
	case y.known():
		return y.of(seg.Size)
	}
	return max(s.yield.of(seg.Size), seg.Size/4)
}

// choose returns the segment that a link should carry next, or nil.
func (s *Scheduler) choose(now time.Time, l *Link) *Segment {
	l.takeBack(now)
	if seg := s.first(now, l, urgent, urgent); seg != nil {
		return seg
	}
	for c := late; c <= history; c++ {
		if old, ok := l.head(c); ok && l.credit[c] >= float64(s.likely(old.seg)) && !s.soonerElsewhere(now, old.seg, l) {
			return old.seg
		}
	}
	if seg := s.first(now, l, thisRound, running); seg != nil {
		return seg
	}
	for c := late; c <= history; c++ {
		// What was left to others goes before older work, if the link has nothing else.
		if e, ok := l.firstLeft(); ok && e.seg.class < c && !s.soonerElsewhere(now, e.seg, l) {
			return e.seg
		}
		if seg := s.first(now, l, c, c); seg != nil {
			return seg
		}
	}
	if e, ok := l.firstLeft(); ok && !s.soonerElsewhere(now, e.seg, l) {
		return e.seg
	}
	return nil
}

// chooseFresh returns the segment that a link should carry next if that is of tonight's data, and otherwise nil.
func (s *Scheduler) chooseFresh(now time.Time, l *Link) *Segment {
	l.takeBack(now)
	if seg := s.first(now, l, urgent, running); seg != nil && !seg.backlog {
		return seg
	}
	return nil
}

// first returns the link's first segment of those classes that it does not leave to another link.
func (s *Scheduler) first(now time.Time, l *Link, from, to class) *Segment {
	const maxLeft = 256 // A very slow link must not go through all that waits, again and again.
	for c := from; c <= to; c++ {
		for e, ok := l.head(c); ok; e, ok = l.head(c) {
			own := e.seg.source(l)
			if !s.soonerElsewhere(now, e.seg, l) && (own.left || !s.anotherHasRoom(now, e.seg, l)) {
				return e.seg
			}
			if len(l.left) >= maxLeft {
				return nil
			}
			own.left = true
			l.left = append(l.left, leftEntry{l.queueOf(e.seg).pop(), now})
		}
	}
	return nil
}

// anotherHasRoom reports whether a link with little to do has the segment, or soon will. Leaving
// it to that one is what makes sites fetch different segments from a slow origin, and trade them.
func (s *Scheduler) anotherHasRoom(now time.Time, seg *Segment, l *Link) bool {
	ahead := min(max(seg.class, running), late)
	own := min(l.arrival(now, l.waiting.upTo(ahead)), shortQueue)
	return slices.ContainsFunc(seg.sources, func(from source) bool {
		other := from.link
		return other != l && !from.left && other.flows(now) && other.arrival(now, other.waiting.upTo(ahead)+int64(seg.Size)) < own
	})
}

// soonerElsewhere reports whether another link would deliver the segment before l even if it took
// all else that waits for it first, so that the links end together, or if l is very slow beside it.
func (s *Scheduler) soonerElsewhere(now time.Time, seg *Segment, l *Link) bool {
	if l.Stalled(now) && seg.flowsElsewhere(now) {
		return true
	}
	recalled := seg.source(l).recalled
	if len(l.flying) == 0 && now.Sub(l.started) >= probeEvery && !recalled {
		return false
	}
	size := int64(s.likely(seg))
	own := l.arrival(now, size)
	return slices.ContainsFunc(seg.sources, func(from source) bool {
		other := from.link
		if other == l || from.Coming && !now.Before(from.Due) || from.recalled || !other.flows(now) {
			return false
		}
		return recalled || other.arrival(now, int64(float64(other.waiting.upTo(seg.class))*float64(size)/float64(seg.Size))) < own
	}) || farSooner(now, seg, l, l.load+size, size, (*Link).shown)
}

// farSooner reports whether another link that has the segment would beat l by far, going by what is
// arriving on it now: links often slow together, and one that only seems fast is no help. The segment
// ends that many bytes into l's line. Only an idle link is a reason to suspect l before it is late.
func farSooner(now time.Time, seg *Segment, l *Link, ahead, size int64, rateOf func(*Link) float64) bool {
	return slices.ContainsFunc(seg.sources, func(from source) bool {
		other := from.link
		if other == l || from.Coming || from.recalled || !other.flows(now) {
			return false
		}
		theirRate := min(other.progress(now), rateOf(other))
		rate, theirs := l.pace(now), other.roundTrip()+TimeFor(other.load+size, theirRate)
		if other.waiting.upTo(seg.Transfer.class) > 0 {
			theirs = max(theirs, other.span())
		} else if other.load == 0 {
			rate = l.progress(now)
		}
		if seg.state == moving && l.ceiling(now)*muchSlower >= theirRate {
			return false // What the link is believed to have is no reason to waste what it has sent.
		}
		return rate*muchSlower < theirRate && TimeFor(ahead, rate) > 2*theirs+muchLater
	})
}

// pastItsShare reports whether the link has enough to stay full, and for half as long as all the site's work would
// take. So its queue shortens as the night ends, and is short for last segments that only its site has.
// The other sites may not hold the work that it leaves yet, but soon will.
func (s *Scheduler) pastItsShare(now time.Time, seg *Segment, l *Link) bool {
	return seg.Exact && l.arrival(now, 0) > max(l.roundTrip()*3/2+l.overhead, s.Drain()/2)
}

// Recall returns segments whose snapshots no longer need them, and those that another link would now bring
// far sooner, as when theirs has slowed. The caller should end their fetches. Of the latter it takes one of
// each link at a time, the one that was asked for last, which has cost nothing yet.
func (s *Scheduler) Recall(now time.Time) (late []*Segment) {
	for _, l := range s.links {
		ahead := l.load
		for _, seg := range slices.Backward(l.flying) {
			f := &seg.flight
			switch t := seg.Transfer; {
			case f.recalled:
			case t.stage == gone && t.errand == nil:
				f.recalled, late = true, append(late, seg)
			case ahead < 0 || f.probe && now.Sub(f.at) <= probeTime:
			case farSooner(now, seg, l, ahead, int64(f.size), (*Link).shown):
				f.recalled, late, ahead = true, append(late, seg), -1
				l.recall(now, seg)
			case !seg.tried && farSooner(now, seg, l, ahead, int64(f.size), (*Link).hopedFor):
				seg.tried = true
				f.recalled, late, ahead = true, append(late, seg), -1
				if from := seg.source(l); from != nil && !from.recalled {
					from.recalled, from.onTrial = true, true
				}
			}
			ahead -= int64(f.size)
		}
	}
	return late
}
