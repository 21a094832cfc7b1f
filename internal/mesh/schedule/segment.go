package schedule

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
)

// maxFailures ends a segment. If a snapshot still needs its chunks, the next check asks again.
const maxFailures = 5

// Want is a segment to fetch.
type Want struct {
	ID      segment.ID
	Segment segment.Segment
	// Size is the bytes that it will take on the wire. It is a guess unless Exact.
	Size  int
	Exact bool
	// Run is shared by the segments that lie together in a file, or came in one upload.
	// They are fetched in the order of Part, and over one link where they can be.
	Run  uint64
	Part int
	// Body, if it came with the offer, saves the fetch.
	Body []byte
	// Ticket, unless zero, says that the offering site has pushed the body, and is how the caller finds that.
	Ticket uint64
	// Plan, unless nil, takes the place of Segment.
	Plan *Plan
}

// Source is a site that has a segment, or soon will.
type Source struct {
	Site string
	// Node is the one that announced it, if any did. Ready says that it had the body at hand.
	Node  string
	Ready bool
	// Coming says that the site has only begun to fetch it.
	Coming bool
	// Due, unless zero, is when it should have said that it has it. Until then it is worth waiting for.
	Due time.Time
}

type state uint8

const (
	waiting state = iota
	moving
	preparing // by its sender
	landed    // it is being stored
	ended
)

// Segment is a Want of one transfer. A caller may read the exported fields from NextFetch until it reports the end.
type Segment struct {
	Want
	Transfer *Transfer
	// Offered says that no check has asked for it.
	Offered bool
	// Failures counts the earlier tries. Plain says that one brought a body
	// that could not be unpacked, for which its bases may be to blame.
	Failures int
	Plain    bool

	state   state
	page    int
	budget  *budget
	sources []source
	// sender is the site whose plan named it, if one did.
	sender string
	// tried says that it has been recalled to try a link. Twice would pass it to and fro between holders that are slow to begin.
	tried bool
	// class is the one in whose tallies it counts while it waits.
	class class
	// backlog is what isBacklog said when it was last queued.
	backlog bool
	// version invalidates the links' entries: one counts only while it equals this.
	version int
	flight  flight
	// arrived says that its body has come. One that is pushed lands before that.
	arrived   bool
	postponed postponement
	// leastMark is the least of its marks, once they have been read.
	leastMark uint64
}

type source struct {
	Source
	link *Link
	// left says that the link has left the segment to another once, and recalled that it was too slow with it.
	left, recalled bool
	// onTrial says that the recall lasts only until the segment starts again, since the link that is to be tried may be slower still.
	onTrial bool
}

func (w *Want) weight() int {
	const overhead = 16
	return overhead + len(w.Segment.Names) + len(w.Segment.Bases) + len(w.Body)/chunk.NameSize
}

func (seg *Segment) source(l *Link) *source {
	if i := slices.IndexFunc(seg.sources, func(from source) bool { return from.link == l }); i >= 0 {
		return &seg.sources[i]
	}
	return nil
}

func (seg *Segment) servable() bool {
	return slices.ContainsFunc(seg.sources, func(from source) bool { return !from.Coming && from.link.reachable })
}

// add returns a transfer's segment, and queues it if it is new.
func (s *Scheduler) add(t *Transfer, w Want, b *budget) *Segment {
	for _, seg := range s.segments[w.ID] {
		if seg.Transfer == t {
			return seg
		}
	}
	w.Size = max(w.Size, 1)
	seg := &Segment{Want: w, Transfer: t, Offered: b == &s.memory.offered, page: t.page, budget: b}
	for _, site := range t.holders {
		seg.sources = append(seg.sources, source{Source: Source{Site: site}, link: s.Link(site)})
	}
	s.busy.add(t)
	t.segments.add(seg)
	s.segments[w.ID] = append(s.segments[w.ID], seg)
	seg.charge(1)
	s.queue(seg)
	if w.Body != nil || w.Ticket != 0 {
		s.unasked = append(s.unasked, seg)
	}
	announced, _ := s.announced.Get(w.ID)
	for _, from := range announced {
		s.hold(seg, from)
	}
	return seg
}

// charge adds the segment to its budget, or with a sign of -1 takes it away.
func (seg *Segment) charge(sign int) {
	t, weight := seg.Transfer, seg.weight()
	if !seg.Offered {
		t.names, t.budget = t.names+sign*weight, seg.budget
	}
	seg.budget.used += sign * weight
}

// queue has a segment wait at every link that can serve it.
func (s *Scheduler) queue(seg *Segment) {
	seg.state, seg.class, seg.arrived = waiting, seg.Transfer.class, false
	seg.backlog = seg.isBacklog()
	s.count(seg, 1)
	seg.Transfer.waiting += int64(seg.Size)
	for _, from := range seg.sources {
		if !from.Coming {
			from.link.push(seg)
		}
	}
}

// unqueue undoes queue.
func (s *Scheduler) unqueue(seg *Segment) {
	seg.version++
	s.count(seg, -1)
	seg.Transfer.waiting -= int64(seg.Size)
	for _, from := range seg.sources {
		if !from.Coming {
			from.link.forget(seg)
		}
	}
}

// reclass gives a transfer a new place in the order.
func (s *Scheduler) reclass(t *Transfer, c class, need int64) {
	t.class, t.need = c, need
	for seg := range t.segments.keys() {
		if seg.state == waiting {
			s.unqueue(seg)
			s.queue(seg)
		}
	}
}

// Announced notes that a site has a segment, or has begun to fetch it.
func (s *Scheduler) Announced(id segment.ID, from Source) {
	for _, seg := range slices.Clone(s.segments[id]) {
		if s.hold(seg, from); from.Ready {
			s.noteReady(seg)
		}
	}
	known, _ := s.announced.Get(id)
	switch i := slices.IndexFunc(known, func(other Source) bool { return other.Site == from.Site }); {
	case i < 0:
		s.announced.Put(id, append(known, from), 1)
	case !from.Coming:
		known[i] = from
	}
}

// hold notes a source, unless a better one is known at that site.
func (s *Scheduler) hold(seg *Segment, from Source) {
	l := s.Link(from.Site)
	known := seg.source(l)
	if known == nil {
		seg.sources = append(seg.sources, source{Source: Source{Site: from.Site, Coming: true, Due: from.Due}, link: l})
		known = &seg.sources[len(seg.sources)-1]
	}
	if known.Coming && !from.Coming && seg.state == waiting {
		l.push(seg)
	}
	if !from.Coming && (known.Coming || from.Node != "") {
		known.Source = from
	}
}

// withdraw forgets that a site has a segment.
func (s *Scheduler) withdraw(seg *Segment, site string) {
	if seg.state == waiting {
		s.unqueue(seg)
		defer s.queue(seg)
	}
	seg.sources = slices.DeleteFunc(seg.sources, func(from source) bool { return from.Site == site })
}

func (s *Scheduler) dropWaiting(t *Transfer) {
	for seg := range t.segments.keys() {
		if seg.state == waiting {
			s.remove(seg)
		}
	}
}

// remove ends a segment that is not moving.
func (s *Scheduler) remove(seg *Segment) {
	if seg.state == waiting {
		s.unqueue(seg)
	}
	t := seg.Transfer
	seg.charge(-1)
	seg.state, seg.Segment, seg.Body = ended, segment.Segment{}, nil // The links' entries may outlast it.
	s.segments[seg.ID] = slices.DeleteFunc(s.segments[seg.ID], func(other *Segment) bool { return other == seg })
	if len(s.segments[seg.ID]) == 0 {
		delete(s.segments, seg.ID)
	}
	t.segments.delete(seg)
	if t.segments.len() == 0 {
		s.busy.delete(t)
		t.segments = orderedSet[*Segment]{} // A map keeps its memory.
	}
	s.advance(t)
}

// Fetched frees a segment's room on its link. Of the time that it took, overhead
// was spent on work at the two ends. Stored or Retry must follow.
func (s *Scheduler) Fetched(now time.Time, seg *Segment, moved int, overhead time.Duration) {
	s.night.fetched(seg, moved)
	s.round.pay(seg.Transfer, moved)
	seg.Transfer.crossed += int64(moved)
	if l := seg.flight.link; l != nil {
		if t := seg.Transfer; !seg.Exact && seg.Plan == nil {
			if !t.yield.known() {
				s.yield.add(seg.Size, moved)
			}
			t.yield.add(seg.Size, moved)
		}
		l.deliver(now, seg.flight, moved, overhead)
	}
	seg.Transfer.moved, seg.Transfer.stuck = now, false
	s.land(seg, moved)
}

func (s *Scheduler) land(seg *Segment, moved int) {
	if l := seg.flight.link; l != nil {
		l.land(seg, moved)
		s.inbound.spend(moved - seg.flight.size)
	}
	seg.state = landed
}

// Stored ends a segment, whether or not its chunks have arrived.
func (s *Scheduler) Stored(seg *Segment) { s.remove(seg) }

// Retry puts a segment back in the queue after it could not be fetched or unpacked, or was recalled.
func (s *Scheduler) Retry(now time.Time, seg *Segment) {
	if seg.state == landed {
		seg.Plain = true
	} else {
		s.land(seg, 0)
	}
	if l := seg.flight.link; !seg.flight.recalled {
		seg.Failures++
		if l != nil {
			l.restUntil, l.failing = now.Add(restAfterFailure), true
			l.Failed(seg.flight.at, now)
		}
	}
	t := seg.Transfer
	if seg.Plan != nil && seg.Failures > 0 && t.of != nil && t.stage == active {
		t.planFailed = true
		defer s.steer(now, t.of) // A newer snapshot need wait for it no longer.
	}
	if t.Batch != nil && seg.Failures >= batchFailures {
		t.Failures++
		s.remove(seg)
		return
	}
	if seg.Failures >= maxFailures || t.asleep || t.stage != active && t.stage != offered {
		s.remove(seg)
		return
	}
	seg.charge(-1)
	seg.Body, seg.Ticket = nil, 0
	seg.charge(1)
	s.queue(seg)
}
