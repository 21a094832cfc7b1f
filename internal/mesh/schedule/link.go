package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// windowTrips is how many round trips of work a link keeps in flight. One fills it, and the rest finds out whether it could
	// carry more. A lost packet holds back all that follows it for up to lossTrips, in which the link is taken to go on.
	windowTrips, lossTrips = 3, 2
	// leastSpan is the work that even a short link keeps in flight, and mostOverhead the most
	// that is added for the time that busy nodes and cold disks take over a segment.
	leastSpan, mostOverhead = 600 * time.Millisecond, 4 * time.Second
	// That time varies much from one segment to the next. So a link also asks ahead for a part
	// in slackShare of the site's queue, which delays nothing by much, and for at most mostSlack.
	slackShare, mostSlack = 30, 2 << 20
	// minWindow keeps a few small segments moving on the slowest link.
	minWindow = 128 << 10
	// leastTimed is enough packets for their crossing to tell of a link's rate.
	leastTimed = 24 << 10
	// firstRate is assumed until a link has shown its own. A new connection needs
	// several round trips to reach it, and should find requests waiting.
	firstRate = 12e6
	// sampleTrips is the least time over which the rate is measured. Segments land in bursts.
	sampleTrips = 4
	// maxMoving bounds the requests on one link, however small they are.
	maxMoving = 256
	// crawl is the least rate that patience allows for.
	crawl = 8 << 10
	// assumedTrip stands in until a round trip has been measured.
	assumedTrip = 100 * time.Millisecond
	// serviceTime is allowed on top of each round trip.
	serviceTime = 20 * time.Millisecond
	// restAfterFailure keeps a link that refuses at once from being asked in a tight loop.
	restAfterFailure = 50 * time.Millisecond
)

// Link is the path from one other site to this one. It is first in, first out. It learns
// its rate from the segments that it carries, and remembers it through idle time.
type Link struct {
	Site string

	linkQueue
	// flying are the segments that it carries, oldest first, and load is their likely bytes.
	flying []*Segment
	load   int64
	// old is the part of those that is a backlog's.
	old struct {
		count int
		load  int64
	}
	// preparing is the expected bytes of the segments that its site is preparing.
	preparing int64
	// credit is the bytes that late snapshots, and history, may take ahead of more urgent work.
	credit [classes]float64
	epoch  uint64

	// failing says that a fetch has failed since one last brought anything.
	failing   bool
	reachable bool
	trip      time.Duration
	rate      float64 // bytes a second
	// best is the highest sample.
	best float64
	// tried is the bytes that it has delivered by its present route.
	tried     int64
	overhead  time.Duration
	delivered int64
	recent    []reading // oldest first
	// started is when it last began a segment.
	started, restUntil time.Time
	// stalled is when a request last failed after a long wait, unless something has arrived since.
	stalled time.Time
	limit   allowance
}

// reading is how much a link had delivered at a moment.
type reading struct {
	at        time.Time
	delivered int64
}

// flight is what a link knew when a segment started, from which its end yields a sample of the rate.
type flight struct {
	link *Link
	reading
	// from is the link's last delivery, unless it has rested since. Part of the next was on its way by the start.
	from reading
	// size is the bytes that the segment was likely to move.
	size int
	// late is how long it must take to show that the link has slowed.
	late time.Duration
	// full says that the window was in full use, so that a slow delivery means a slow link.
	full bool
	// onCredit says that it has passed more urgent work.
	onCredit, probe, recalled bool
}

// Link returns the link from the named site, making it on first use.
func (s *Scheduler) Link(site string) *Link {
	for _, l := range s.links {
		if l.Site == site {
			return l
		}
	}
	l := &Link{Site: site, linkQueue: newLinkQueue(s.random.Uint64()), epoch: s.random.Uint64() >> 32}
	s.links = append(s.links, l)
	return l
}

// Tune tells a link whether its site is in reach, the round trip of the unloaded path,
// and its cap in bytes a second, of which zero is none.
func (l *Link) Tune(reachable bool, trip time.Duration, limit float64) {
	if l.trip > 0 && trip > 2*l.trip+serviceTime { // It has taken another route, whose rate is unknown.
		l.rate, l.best, l.tried, l.recent = 0, 0, 0, nil
	}
	l.reachable, l.trip, l.limit.rate = reachable, trip, limit
}

// Reachable returns what Tune was last told.
func (l *Link) Reachable() bool { return l.reachable }

// Epoch changes when offers of the link's site have been forgotten, so that it should repeat them.
func (l *Link) Epoch() uint64 { return l.epoch }

// Stats describes a link.
type Stats struct {
	Trip time.Duration
	// Rate is what the link has shown, or zero, and Speed what it is taken to carry under its Cap, all in bytes a second.
	Rate, Speed, Cap float64
	// Owed is the bytes that the site could send and this one lacks.
	Owed int64
	// Asked is those of them that have been asked for.
	Asked int64
}

// Stats returns the link's present figures.
func (l *Link) Stats() Stats {
	return Stats{l.trip, l.shown(), l.speed(), l.limit.rate, l.waiting.upTo(history) + l.load, l.load}
}

// FreshStats is Stats without the bytes of a backlog, which tonight's data passes.
func (l *Link) FreshStats() Stats {
	s := l.Stats()
	s.Owed, s.Asked = s.Owed-l.waitingBacklog-l.old.load, s.Asked-l.old.load
	return s
}

// Crossed notes how long a segment and its request were on the link. Its rate is
// at least what that shows, which is all that a link that is never full can tell.
func (l *Link) Crossed(bytes int, took time.Duration) {
	const tripError = 10 * time.Millisecond // in the estimate of the round trip
	rate := float64(bytes) / (max(took-l.trip, 0) + tripError).Seconds()
	if l.trip > tripError && bytes >= leastTimed {
		l.best = max(l.best, rate)
	}
	if l.trip > tripError && bytes >= minWindow && rate > cmp.Or(l.rate, firstRate) {
		l.rate = rate
	}
}

// Soonest returns how long that many bytes would take if they were asked for now, and passed all else.
func (l *Link) Soonest(now time.Time, bytes int64) time.Duration {
	return l.roundTrip() + TimeFor(bytes, l.pace(now))
}

// VerySlow reports whether another link in reach would bring that many bytes far sooner.
func (s *Scheduler) VerySlow(now time.Time, l *Link, bytes int64) bool {
	return slices.ContainsFunc(s.links, func(other *Link) bool {
		return other.reachable && l.Soonest(now, bytes) > 2*other.Soonest(now, bytes)+muchLater/2
	})
}

// patience is generous: a link may have become a hundred times slower, and giving up wastes what has arrived.
func (l *Link) patience() time.Duration {
	queue := TimeFor(l.load, max(l.speed(), crawl))
	slowest := 100 * queue
	if l.rate == 0 && l.best < firstRate/100 { // It may be far slower than is assumed.
		slowest = TimeFor(2*l.load, crawl)
	}
	return 20*time.Second + 10*(l.roundTrip()+queue) + min(slowest, 2*time.Minute)
}

func (l *Link) roundTrip() time.Duration { return cmp.Or(l.trip, assumedTrip) + serviceTime }

// span is the work that the link keeps in flight.
func (l *Link) span() time.Duration {
	return max(time.Duration(windowTrips*float64(l.roundTrip())), leastSpan) + min(l.overhead, mostOverhead)
}

func (l *Link) window() int64 { return max(minWindow, int64(l.speed()*l.span().Seconds())) }

// Tighter returns the lower of two rates, of which zero is no limit.
func Tighter(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// speed is the rate that the link is taken to have.
func (l *Link) speed() float64 { return Tighter(cmp.Or(l.rate, firstRate), l.limit.rate) }

// shown is the rate that the link has shown, or zero.
func (l *Link) shown() float64 { return cmp.Or(l.rate, l.best) }

// hopedFor is the rate for which a link is given one segment to try, if it is idle and has carried too little to show its own.
func (l *Link) hopedFor() float64 {
	if l.rate > 0 || l.tried >= minWindow || len(l.flying) > 0 {
		return 0
	}
	return firstRate
}

// progress is the link's speed, or less if what is in flight has been arriving more slowly.
func (l *Link) progress(now time.Time) float64 { return min(l.speed(), l.ceiling(now)) }

// ceiling is the highest rate that the link can have had, or its oldest segment would have arrived.
func (l *Link) ceiling(now time.Time) float64 {
	if len(l.flying) == 0 {
		return math.Inf(1)
	}
	oldest := l.flying[0].flight
	flowing := max(now.Sub(oldest.at)-l.roundTrip(), time.Millisecond)
	return float64(l.delivered-oldest.delivered+int64(max(oldest.size, 1))) / flowing.Seconds()
}

// pace is the link's speed, or its progress once its oldest segment is too late for chance.
func (l *Link) pace(now time.Time) float64 {
	if len(l.flying) > 0 && now.Sub(l.flying[0].flight.at) > l.flying[0].flight.late+l.overhead {
		return l.progress(now)
	}
	return l.speed()
}

// arrival estimates when that many more bytes would have arrived, if all started now.
func (l *Link) arrival(now time.Time, more int64) time.Duration {
	rate, load := l.pace(now), l.load
	if rate == l.speed() {
		load = l.unsent(now)
	}
	return max(l.roundTrip(), TimeFor(load, rate)) + TimeFor(more, rate)
}

// unsent is the load, but for what should have arrived since the last delivery: a part of the oldest segment,
// which on a slow link is many windows, or what a lost packet holds back.
func (l *Link) unsent(now time.Time) int64 {
	if len(l.flying) == 0 {
		return 0
	}
	oldest := l.flying[0].flight
	since := oldest.at.Add(l.roundTrip())
	if n := len(l.recent); n > 0 && l.recent[n-1].at.After(since) {
		since = l.recent[n-1].at
	}
	most := max(float64(oldest.size), lossTrips*l.roundTrip().Seconds()*l.speed())
	return max(l.load-int64(min(max(now.Sub(since).Seconds()*l.speed(), 0), most)), 0)
}

// jammed reports whether bodies that were ready are arriving so slowly that two windows' time is queued.
// That shows a link to have slowed well before its rate does.
func (l *Link) jammed(now time.Time, slack int64) bool {
	return len(l.flying) > 1 && l.flying[0].Exact && now.Sub(l.flying[0].flight.at) > 2*l.roundTrip()+l.overhead &&
		TimeFor(l.unsent(now)-slack, l.ceiling(now)) > 2*l.span()
}

func (l *Link) usable(now time.Time) bool { return l.reachable && !now.Before(l.restUntil) }

// room reports whether the link may be asked for more, while the site has a queue that takes so long.
func (l *Link) room(now time.Time, drain time.Duration) bool {
	slack := int64(min(l.speed()*min(drain/slackShare, mostOverhead).Seconds(), mostSlack))
	return l.usable(now) && l.unsent(now) < l.window()+slack && !l.jammed(now, slack) && len(l.flying) < maxMoving && l.limit.open(now, l.limit.rate/4)
}

// roomBesideBacklog reports whether the link has room for tonight's data, which passes the requests of a backlog at the sender.
func (l *Link) roomBesideBacklog(now time.Time) bool {
	return l.old.count > 0 && l.usable(now) && l.load-l.old.load < l.window() && len(l.flying)-l.old.count < maxMoving &&
		l.limit.open(now, l.limit.rate/4)
}

func (l *Link) start(now time.Time, seg *Segment, size int) flight {
	from := reading{now, l.delivered}
	if len(l.flying) > 0 {
		from.at = l.flying[0].flight.at
		if n := len(l.recent); n > 0 && l.recent[n-1].at.After(from.at) {
			from.at = l.recent[n-1].at
		}
	}
	late := 2*l.arrival(now, int64(size)) + sampleTrips*l.roundTrip() + muchLater
	l.load += int64(size)
	l.flying = append(l.flying, seg)
	l.started = now
	l.limit.spend(size)
	if seg.backlog {
		l.old.count, l.old.load = l.old.count+1, l.old.load+int64(size)
	}
	return flight{link: l, reading: reading{now, l.delivered}, from: from, size: size, late: late, full: l.load >= l.window()}
}

// recall notes that the link is too slow for a segment. It may never deliver one to show its rate by.
func (l *Link) recall(now time.Time, seg *Segment) {
	if from := seg.source(l); from != nil {
		from.recalled = true
	}
	if pace := l.pace(now); pace < l.speed() {
		l.rate = pace
	}
}

// land frees a segment's room, and settles its expected size against the real one.
func (l *Link) land(seg *Segment, moved int) {
	l.load -= int64(seg.flight.size)
	l.flying = slices.DeleteFunc(l.flying, func(other *Segment) bool { return other == seg })
	if seg.backlog {
		l.old.count, l.old.load = l.old.count-1, l.old.load-int64(seg.flight.size)
	}
	if seg.flight.onCredit {
		l.credit[seg.class] -= float64(moved - seg.flight.size)
	}
	l.limit.spend(moved - seg.flight.size)
}

// deliver takes a sample of the rate: all that arrived while the segment was under way,
// or in the last few round trips if that is longer.
func (l *Link) deliver(now time.Time, f flight, moved int, overhead time.Duration) {
	if moved == 0 {
		return
	}
	l.delivered += int64(moved)
	l.tried += int64(moved)
	l.failing, l.stalled = false, time.Time{}
	l.overhead += (overhead - l.overhead) / 8
	l.recent = append(l.recent, reading{now, l.delivered})
	for len(l.recent) > 1 && now.Sub(l.recent[1].at) >= sampleTrips*l.roundTrip() {
		l.recent = l.recent[1:]
	}
	from := f.from
	if l.recent[0].at.Before(from.at) && now.Sub(l.recent[0].at) < 2*sampleTrips*l.roundTrip() {
		from = l.recent[0]
	}
	sample := float64(l.delivered-from.delivered) / max(now.Sub(from.at), l.roundTrip()).Seconds()
	l.best = max(l.best, sample)
	switch rate := cmp.Or(l.rate, firstRate); {
	case sample > rate:
		l.rate = sample
	case now.Sub(f.at)-overhead > f.late && l.delivered-f.delivered >= minWindow:
		l.rate = sample
	case f.full:
		l.rate = rate + (sample-rate)/8
	}
}
