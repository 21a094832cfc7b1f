// Package schedule decides which segment a site fetches next, and over which
// link. It does no I/O and reads no clock, so a simulation can drive it.
//
// A link with room takes work from the most urgent band that its peer can
// serve. Within a band each segment has a turn: the moment at which its
// snapshot would reach it if fetched alone at a nominal rate. So small
// snapshots finish first, and a large one ages to the front. Every further site
// that has a segment, or is fetching it, postpones its turn, which makes sites
// fetch different segments from a slow origin and then trade them.
package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// Band is a class of urgency. Lower is more urgent.
type Band uint8

// The bands.
const (
	Urgent  Band = iota // an operator is waiting
	Fresh               // committed while this site was in contact
	Newest              // missed, and newer than all that the site has of its dataset
	Backlog             // everything else
	bands
)

const (
	// nominalRate, in bytes a second, turns a snapshot's size into waiting time.
	nominalRate = 50e6
	// commonDelay postpones a segment for each further site that has it.
	commonDelay = 4 * time.Second
	// depthDelay postpones a flow for each step of its depth, up to maxDepth.
	depthDelay, maxDepth = time.Minute, 64
	// A flow of known size is postponed for as long as that takes at sizeRate, up to maxSizeDelay. After a
	// cut, a few such flows hold most of the backlog. They would be overdue at once, and all else wait behind them.
	sizeRate, maxSizeDelay = nominalRate / 10, 10 * time.Minute
	// scatter is the least span over which turns are shuffled. A long flow is
	// shuffled over its own length: sites that took it in the same order would
	// choose the same segment before hearing of each other's choice.
	scatter = 200 * time.Millisecond
	// backlogShare is the part of a link that one band cannot take from the next that waits.
	backlogShare = 0.1
	// scouts is how many of a flow's jobs go by the yield of other flows. Until one
	// has landed, any more are taken to have the worstYield, or they could clog a link.
	scouts, worstYield = 2, 4
	// asideDelay postpones those meanwhile, so that the window goes to flows that can use it.
	asideDelay = time.Minute
)

// old reports whether a sender lets the more urgent bands pass this one.
func (b Band) old() bool { return b > Fresh }

// tally counts bytes by band.
type tally [bands]int

// before returns those that a job of the band would have to wait for or share with.
func (t *tally) before(b Band) (sum int) {
	for other, n := range t {
		if b.old() || !Band(other).old() {
			sum += n
		}
	}
	return sum
}

// Flow orders the segments of one snapshot. The zero value is ready for use.
type Flow struct {
	// Yield is how its segments have turned out. It may start as that of a similar flow.
	Yield Yield
	// Depth puts the flow behind those of its band that have less.
	Depth int
	// Size is the expected bytes of all its segments, if that is known ahead. It puts the flow behind smaller ones.
	Size int
	// Moved is the bytes that its segments have moved.
	Moved int

	turn time.Time
	// started counts the jobs that have started, and flying those that are under way.
	started, flying int
}

func (f *Flow) delay() time.Duration {
	return time.Duration(min(f.Depth, maxDepth))*depthDelay + min(TimeFor(f.Size, sizeRate), maxSizeDelay)
}

// Job is a segment to fetch.
type Job[K comparable] struct {
	Key  K
	Size int // expected bytes on the wire

	flow *Flow
	band Band
	turn time.Time
	// holders are the sites that can serve the segment; spread also has those still fetching it.
	holders, spread []string
	// version invalidates heap entries: one counts only while it equals this.
	version int
	// stood says that it has stood aside. Each job does so once, or a flow that moves nothing would cost its length squared.
	stood bool
	// via is the link that carries the job now, or nil while it waits.
	via    *Link[K]
	flight flight
}

func (j *Job[K]) rank() time.Time {
	return j.turn.Add(time.Duration(len(j.spread)) * commonDelay)
}

// Scheduler holds one site's waiting and moving jobs. It is not safe for concurrent use.
type Scheduler[K comparable] struct {
	jobs  map[K]*Job[K]
	links []*Link[K]
	luck  *rand.Rand
	// inbound caps all links together.
	inbound allowance
	// waiting is the expected bytes of the jobs that have not started.
	waiting tally
	// yield is that of the jobs that were the first of their flows.
	yield Yield
	// aside are the jobs that have stood aside, by flow, until its yield is known or none of it is under way.
	aside map[*Flow][]*Job[K]
}

// New returns a scheduler without links or jobs. Each site must use its own seed.
func New[K comparable](seed uint64) *Scheduler[K] {
	return &Scheduler[K]{jobs: map[K]*Job[K]{}, aside: map[*Flow][]*Job[K]{}, luck: rand.New(rand.NewPCG(seed, 0))}
}

// Link returns the link from the named site, making it on first use.
func (s *Scheduler[K]) Link(site string) *Link[K] {
	for _, l := range s.links {
		if l.Site == site {
			return l
		}
	}
	s.links = append(s.links, &Link[K]{Site: site})
	return s.links[len(s.links)-1]
}

// Cap limits what all links together carry, in bytes a second. Zero lifts the limit.
func (s *Scheduler[K]) Cap(rate float64) { s.inbound.rate = rate }

// Add queues a segment as the next of its flow. If the segment is known
// already, it only takes the band when that is more urgent.
func (s *Scheduler[K]) Add(now time.Time, key K, size int, band Band, flow *Flow) {
	if _, known := s.jobs[key]; known {
		s.Promote(key, band)
		return
	}
	if flow.turn.Before(now) {
		flow.turn = now
	}
	flow.turn = flow.turn.Add(time.Duration(float64(size) / nominalRate * float64(time.Second)))
	luck := time.Duration(s.luck.Int64N(int64(scatter + flow.turn.Sub(now))))
	s.waiting[band] += size
	s.jobs[key] = &Job[K]{Key: key, Size: size, flow: flow, band: band, turn: flow.turn.Add(luck + flow.delay())}
}

// Promote moves a job to a more urgent band. It never demotes.
func (s *Scheduler[K]) Promote(key K, band Band) {
	if j := s.jobs[key]; j != nil && band < j.band {
		if j.via == nil {
			s.wait(j, -1)
			defer s.wait(j, 1)
		}
		j.band = band
		s.requeue(j)
	}
}

// Old reports whether a job's sender should let fresh ones pass it.
func (s *Scheduler[K]) Old(key K) bool { return s.jobs[key] != nil && s.jobs[key].band.old() }

// Coming records that a site has begun to fetch a segment.
func (s *Scheduler[K]) Coming(key K, site string) {
	if j := s.jobs[key]; j != nil && !slices.Contains(j.spread, site) {
		j.spread = append(j.spread, site)
	}
}

// Held records that a site can serve a segment.
func (s *Scheduler[K]) Held(key K, site string) {
	j := s.jobs[key]
	if j == nil || slices.Contains(j.holders, site) {
		return
	}
	s.Coming(key, site)
	j.holders = append(j.holders, site)
	l := s.Link(site)
	l.owed += int64(j.Size)
	if j.via == nil {
		l.waiting[j.band] += j.Size
		l.offer(j)
	}
}

func (s *Scheduler[K]) requeue(j *Job[K]) {
	j.version++
	if j.via == nil {
		for _, site := range j.holders {
			s.Link(site).offer(j)
		}
	}
}

// Next starts one job and returns it with the site to fetch it from. It
// returns false when no link has both room and work.
func (s *Scheduler[K]) Next(now time.Time) (key K, site string, ok bool) {
	if !s.inbound.open(now, s.inbound.rate/4) {
		return key, "", false
	}
	// The link that would deliver soonest chooses first, so that a last segment does not take the slowest.
	slices.SortFunc(s.links, func(a, b *Link[K]) int { return cmp.Compare(a.arrival(now, Backlog, 0), b.arrival(now, Backlog, 0)) })
	for _, l := range s.links {
		if !l.room(now) {
			continue
		}
		if j := s.choose(l); j != nil && !s.soonerElsewhere(now, j, l) && !s.pastItsShare(now, j, l) {
			j.via, j.flight = l, l.start(now, j, s.likely(j))
			j.flow.started++
			j.flow.flying++
			j.version++
			s.wait(j, -1)
			s.inbound.spend(j.flight.size)
			return j.Key, l.Site, true
		}
	}
	return key, "", false
}

// choose returns the link's next job. One that must be taken for the worst first
// stands aside, and so goes only if little else waits.
func (s *Scheduler[K]) choose(l *Link[K]) *Job[K] {
	for {
		j := l.next()
		if j == nil || j.stood || j.flow.Yield.known() || j.flow.started < scouts || j.flow.flying == 0 {
			return j
		}
		j.stood, j.turn, s.aside[j.flow] = true, j.turn.Add(asideDelay), append(s.aside[j.flow], j)
	}
}

// recall gives a flow's jobs that stood aside their turns back.
func (s *Scheduler[K]) recall(flow *Flow) {
	for _, j := range s.aside[flow] {
		if j.turn = j.turn.Add(-asideDelay); s.jobs[j.Key] == j {
			s.requeue(j)
		}
	}
	delete(s.aside, flow)
}

// likely returns the bytes that a job will probably move. A delta's size is not
// known until it is made, and may be a hundredth of what was expected or four times it.
func (s *Scheduler[K]) likely(j *Job[K]) int {
	switch {
	case j.flow.Yield.known():
		return j.flow.Yield.of(j.Size)
	case j.flow.started < scouts:
		return s.yield.of(j.Size)
	}
	return worstYield * j.Size
}

// soonerElsewhere reports whether another link would deliver the job before l
// even if it took all else that waits for it first. So the links end together.
func (s *Scheduler[K]) soonerElsewhere(now time.Time, j *Job[K], l *Link[K]) bool {
	return len(l.flying) > 0 && slices.ContainsFunc(j.holders, func(site string) bool {
		other := s.Link(site)
		return other != l && !now.Before(other.restUntil) &&
			other.arrival(now, j.band, j.flow.Yield.of(other.waiting.before(j.band))) < l.arrival(now, j.band, j.flow.Yield.of(j.Size))
	})
}

// pastItsShare reports whether the link has half a window in flight and would
// outlast all the site's work, if that were shared among all links. The other
// sites may not hold that work yet, but soon will.
func (s *Scheduler[K]) pastItsShare(now time.Time, j *Job[K], l *Link[K]) bool {
	if l.load.before(j.band) < l.window()/2 {
		return false
	}
	left, rate := j.flow.Yield.of(s.waiting.before(j.band)), 0.0
	for _, other := range s.links {
		if other.trip > 0 && !now.Before(other.restUntil) {
			left, rate = left+other.load.before(j.band), rate+other.speed()
		}
	}
	return rate > 0 && l.arrival(now, j.band, 0) > TimeFor(left, rate)
}

// wait adds a job to its holders' waiting bytes, or with a sign of -1 takes it away.
func (s *Scheduler[K]) wait(j *Job[K], sign int) {
	s.waiting[j.band] += sign * j.Size
	for _, site := range j.holders {
		s.Link(site).waiting[j.band] += sign * j.Size
	}
}

// Starved records that a started job's sender had nothing as urgent to send when it was ready.
func (s *Scheduler[K]) Starved(key K) {
	if j := s.jobs[key]; j != nil && j.via != nil && j.flight.full {
		j.via.stretch = min(j.via.stretch+stretchStep, maxStretch)
	}
}

// Done ends a started job, of which moved bytes crossed the link.
func (s *Scheduler[K]) Done(now time.Time, key K, moved int) {
	if j := s.jobs[key]; j != nil && j.via != nil {
		if !j.flow.Yield.known() {
			s.yield.add(j.Size, moved)
		}
		j.flow.Yield.add(j.Size, moved)
		j.flow.Moved += moved
		j.via.deliver(now, j.flight, moved)
		s.land(j, moved)
		s.Remove(key)
	}
}

// Retry puts a started job back in the queue.
func (s *Scheduler[K]) Retry(key K) {
	if j := s.jobs[key]; j != nil && j.via != nil {
		s.land(j, 0)
		s.requeue(j)
	}
}

// Remove forgets a job, whether it waits or moves.
func (s *Scheduler[K]) Remove(key K) {
	j := s.jobs[key]
	if j == nil {
		return
	}
	if j.via != nil {
		s.land(j, 0)
	}
	s.wait(j, -1)
	for _, site := range j.holders {
		s.Link(site).owed -= int64(j.Size)
	}
	j.version++
	delete(s.jobs, key)
}

// land frees a job's room on its link, and settles its expected size against the real one.
func (s *Scheduler[K]) land(j *Job[K], moved int) {
	excess := moved - j.flight.size
	j.via.load[j.flight.band] -= j.flight.size
	j.via.flying = slices.DeleteFunc(j.via.flying, func(other *Job[K]) bool { return other == j })
	j.via.limit.spend(excess)
	j.via.pace.spend(excess - growth*moved)
	s.inbound.spend(excess)
	if j.flow.flying--; j.flow.flying == 0 || j.flow.Yield.known() {
		s.recall(j.flow)
	}
	j.via = nil
	s.wait(j, 1)
}
