package schedule

import (
	"cmp"
	"container/heap"
	"time"
)

const (
	// windowGain is how many round trips of work a link keeps in flight. One fills
	// it. A lost packet holds back all that follows it for up to two more.
	windowGain = 4.5
	// leastSpan is the work that even a short link keeps in flight. Busy nodes take
	// far longer over a segment than its round trip, and that must not pass for a slow link.
	leastSpan = 800 * time.Millisecond
	// If they take longer still, the link runs dry though its window is full. Each job that finds it
	// so stretches the window by stretchStep, and every job takes back starvedShare of that.
	stretchStep, starvedShare, maxStretch = 0.05, 0.05, 1.5
	// minWindow keeps a few segments moving on the slowest link.
	minWindow = 3 << 20
	// burst is what a link may ask for at once after a pause.
	burst = 3 << 20
	// growth is how many bytes may be asked for, beyond the known rate, for each that
	// arrives. TCP doubles its rate each round trip, and must not wait for requests.
	growth = 2
	// coldWindow is the window until the link has carried coldBytes. The first
	// deliveries show how a new connection starts, and say nothing of the link.
	coldWindow, coldBytes = 32 << 20, 60 << 20
	// coldTime limits that on a link that proves slow.
	coldTime = 4 * time.Second
	// sampleTrips is the least time over which the rate is measured. Segments land in bursts.
	sampleTrips = 4
	// maxMoving bounds the requests on one link, however small they are.
	maxMoving = 256
	// crawl is the least rate that patience allows for. A link that has carried only
	// a few bytes has shown a rate by which a segment would take hours.
	crawl = 128 << 10
	// assumedTrip stands in until a round trip has been measured.
	assumedTrip = 100 * time.Millisecond
	// serviceTime is allowed on top of each round trip, for the work at both ends.
	serviceTime = 20 * time.Millisecond
)

// Link is the path from one other site to this one. It learns its rate from
// the jobs that it carries, and remembers it through idle time.
type Link[K comparable] struct {
	Site string

	queues [bands]queue[K]
	// flying are the jobs whose via is this link, oldest first, and load is their likely bytes.
	flying []*Job[K]
	load   tally
	// owed is the expected bytes of all unfinished jobs that Site holds.
	owed int64
	// waiting is the part of owed that has not started.
	waiting tally
	// credit is, for each band, the bytes that less urgent ones may take ahead of it.
	credit [bands]float64

	trip      time.Duration
	rate      float64 // bytes a second
	stretch   float64 // the part of the window that is added to it
	delivered int64
	recent    []reading // oldest first
	restUntil time.Time
	limit     allowance
	// pace spreads out the requests that fill the window, so that each is chosen
	// as late as possible, when more is known of what other sites have chosen.
	pace allowance
}

// reading is how much a link had delivered at a moment.
type reading struct {
	at        time.Time
	delivered int64
}

// flight is what a link knew when a job started, from which its end yields a sample of the rate.
type flight struct {
	reading
	// full is whether the window was in full use, so that a slow delivery means a slow link.
	full bool
	// size is the bytes that the job was likely to move.
	size int
	// band is the one that it started in.
	band Band
}

// Stats describes a link.
type Stats struct {
	Trip      time.Duration
	Rate, Cap float64 // bytes a second
	Owed      int64   // bytes that the peer could send and this site lacks
}

// Stats returns the link's present figures.
func (l *Link[K]) Stats() Stats { return Stats{l.trip, l.rate, l.limit.rate, l.owed} }

// SetTrip records the round trip of the unloaded path.
func (l *Link[K]) SetTrip(d time.Duration) { l.trip = d }

// Cap limits the link, in bytes a second. Zero lifts the limit.
func (l *Link[K]) Cap(rate float64) { l.limit.rate = rate }

// Rest starts no job on the link before the given time.
func (l *Link[K]) Rest(until time.Time) { l.restUntil = until }

// Patience returns how long a job that starts now should take at the very most. It
// is generous: a link may have become ten times slower, and giving up wastes what has arrived.
func (l *Link[K]) Patience() time.Duration {
	return 20*time.Second + 10*(l.roundTrip()+TimeFor(l.load.before(Backlog), max(l.speed(), crawl)))
}

func (l *Link[K]) roundTrip() time.Duration {
	if l.trip == 0 {
		return assumedTrip + serviceTime
	}
	return l.trip + serviceTime
}

func (l *Link[K]) window() int {
	window := max(minWindow, int(l.rate*max(windowGain*l.roundTrip().Seconds(), leastSpan.Seconds())))
	if l.delivered < coldBytes {
		return max(window, min(coldWindow, int(l.rate*coldTime.Seconds())))
	}
	return window
}

// speed is the rate that the link is taken to have.
func (l *Link[K]) speed() float64 {
	rate := cmp.Or(l.rate, minWindow)
	if l.limit.rate > 0 {
		return min(rate, l.limit.rate)
	}
	return rate
}

// progress is the link's speed, or less if what is in flight has been arriving more slowly.
func (l *Link[K]) progress(now time.Time) float64 {
	if len(l.flying) == 0 {
		return l.speed()
	}
	oldest := l.flying[0].flight
	flowing := now.Sub(oldest.at) - l.roundTrip()
	if flowing <= 0 {
		return l.speed()
	}
	return min(l.speed(), float64(l.delivered-oldest.delivered+int64(max(oldest.size, 1)))/flowing.Seconds())
}

// arrival estimates when that many more bytes of a band would have arrived, if all started now.
func (l *Link[K]) arrival(now time.Time, band Band, more int) time.Duration {
	rate := l.progress(now)
	return max(l.roundTrip(), TimeFor(l.load.before(band), rate)) + TimeFor(more, rate)
}

// TimeFor returns how long that many bytes take at a rate, and zero if that is unknown.
func TimeFor[N int | int64](bytes N, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)/rate, 1e9) * float64(time.Second))
}

func (l *Link[K]) room(now time.Time) bool {
	l.pace.rate = l.speed()
	paced := l.pace.open(now, burst) || len(l.flying) == 0
	return paced && len(l.flying) < maxMoving && !now.Before(l.restUntil) && l.limit.open(now, l.limit.rate/4)
}

func (l *Link[K]) offer(j *Job[K]) {
	heap.Push(&l.queues[j.band], entry[K]{j, j.rank(), j.version})
}

// headAfter returns the first job of the next less urgent band that has any.
func (l *Link[K]) headAfter(b Band) (j *Job[K]) {
	for b++; b < bands && j == nil; b++ {
		j = l.queues[b].head()
	}
	return j
}

// next returns the job that should go next, or nil.
func (l *Link[K]) next() *Job[K] {
	j := l.queues[Urgent].head()
	if j == nil {
		j = l.headAfter(Urgent)
	}
	if j == nil || !l.fits(j) {
		return nil
	}
	for l.credit[j.band] > 0 {
		lower := l.headAfter(j.band)
		if lower == nil || !l.fits(lower) {
			break
		}
		j = lower
	}
	return j
}

// fits reports whether the window has room for the job. Old and fresh jobs have
// one each, since the sender lets the fresh pass.
func (l *Link[K]) fits(j *Job[K]) bool {
	load := l.load.before(Fresh)
	if j.band.old() {
		load = l.load.before(Backlog) - load
	}
	return float64(load) < float64(l.window())*(1+l.stretch)
}

func (l *Link[K]) start(now time.Time, j *Job[K], size int) flight {
	for passed := Fresh; passed < j.band; passed++ {
		if l.queues[passed].head() != nil {
			l.credit[passed] -= float64(size) * (1 - backlogShare)
		}
	}
	if j.band != Urgent && l.headAfter(j.band) != nil {
		l.credit[j.band] = min(l.credit[j.band]+float64(size)*backlogShare, minWindow)
	}
	l.load[j.band] += size
	l.flying = append(l.flying, j)
	l.limit.spend(size)
	l.pace.spend(size)
	return flight{reading{now, l.delivered}, !l.fits(j), size, j.band}
}

// deliver takes a rate sample: all that arrived while the job was under way, or
// in the last few round trips if that is longer.
func (l *Link[K]) deliver(now time.Time, f flight, moved int) {
	l.delivered += int64(moved)
	if moved == 0 {
		return
	}
	l.stretch = max(l.stretch-starvedShare*stretchStep, 0)
	l.recent = append(l.recent, reading{now, l.delivered})
	for len(l.recent) > 1 && now.Sub(l.recent[1].at) >= sampleTrips*l.roundTrip() {
		l.recent = l.recent[1:]
	}
	from := f.reading
	if l.recent[0].at.Before(from.at) && now.Sub(l.recent[0].at) < 2*sampleTrips*l.roundTrip() {
		from = l.recent[0]
	}
	sample := float64(l.delivered-from.delivered) / max(now.Sub(from.at), l.roundTrip()).Seconds()
	switch {
	case sample > l.rate:
		l.rate = sample
	case sample < l.rate/3 && now.Sub(f.at) > 3*sampleTrips*l.roundTrip():
		l.rate = max(sample, l.rate/2) // too late for chance: the link has slowed
	case f.full:
		l.rate += (sample - l.rate) / 16
	}
}

// allowance is a token bucket that may go into debt, so that a job larger than
// a second's worth still starts.
type allowance struct {
	rate, tokens float64
	at           time.Time
}

// open reports whether there is no debt, having saved up at most depth.
func (a *allowance) open(now time.Time, depth float64) bool {
	if a.rate == 0 {
		a.tokens, a.at = 0, now
		return true
	}
	a.tokens = min(depth, a.tokens+a.rate*now.Sub(a.at).Seconds())
	a.at = now
	return a.tokens >= 0
}

func (a *allowance) spend(n int) { a.tokens -= float64(n) }
