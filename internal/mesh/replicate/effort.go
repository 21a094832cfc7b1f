package replicate

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// strongRate is the bytes a second from the links for which one processor is enough at the greatest effort.
	strongRate = 0.9e6
	// From so long a queue on the links, harder compression pays however fast they are.
	strongAfter = 2 * time.Minute
	// slowFor is how long a sign of slow links counts, at this site and at the others.
	slowFor = 3 * time.Second
	// After a workPause the links must show again that they are as fast as they were.
	// Checks wait for that for as long as trial, or longestTrial if a link has a queue.
	workPause, trial, longestTrial = time.Second, 2 * time.Second, 3 * time.Second

	// A site is quiet once it has had at most quietTransfers at a time for quietAfter.
	quietTransfers, quietAfter = 3, 5 * time.Second
	// quietBytes bounds the compressed files that a quiet site waits for, to have them
	// opened. A few processors are slower at that than a fast link is at carrying them.
	quietBytes = 256 << 20
	// maxDeferred bounds the offers that are kept in case the links turn out to be fast.
	maxDeferred = 1024
)

// thrift is what the director remembers to choose between bytes and processor time. Its mutex guards it.
type thrift struct {
	effort segment.Effort
	// confirmed says that a link has shown its old rate in this stretch of work, and unsure that one may yet.
	// toldFast says that the other sites know of the former.
	confirmed, unsure, toldFast bool
	// slowed says that the links were slower than their learnt rates for longer than a stall, and have not been fast since.
	slowed bool
	// limit is the rate of all links together below which they count as slow.
	limit float64
	// began and busy are the ends of the latest stretch of work, and crowded is when it last had many transfers.
	began, busy, crowded time.Time
	// slow and fast are when the links last seemed so, and told when the other sites were last told.
	slow, fast, told time.Time
	// firstSlow is when they began to seem slow.
	firstSlow time.Time
	// Other sites have said of their links that they are slow, from firstSlowThere to slowThere.
	firstSlowThere, slowThere time.Time

	// peaks tell of fast links also while the processors keep them from being filled.
	peaks map[string]peak

	deferred []deferredOffer
	// deferredBytes counts those of this stretch of work.
	deferredBytes int
}

// A peak is the highest rate at which one segment has lately crossed a link.
type peak struct {
	rate float64
	at   time.Time
}

type deferredOffer struct {
	backup record.Key
	since  uint64
	want   schedule.Want
	from   schedule.Source
}

// chooseEffort decides how hard senders should work to save bytes.
func (d *director) chooseEffort(now time.Time) {
	t := &d.thrift
	if !d.queue.Idle() {
		t.noteWork(now)
	}
	if d.queue.Transfers() > quietTransfers {
		t.crowded = now
	}
	nodes := len(d.Group.Live())
	limit := strongRate * float64(runtime.GOMAXPROCS(0)*nodes)
	t.limit = limit
	capacity, pending := d.queue.Observed(now)
	carried := 0.0
	for site, m := range d.meters {
		rate := float64(m.rate())
		if p := t.peaks[site]; now.Sub(p.at) < slowFor {
			rate = max(rate, p.rate)
		}
		carried += min(rate, cmp.Or(d.queue.Link(site).Stats().Cap, rate))
	}
	// Under a cap segments still cross at full speed.
	carried = min(carried, cmp.Or(siteCap(*d.limits.Load(), d.site), carried))
	switch {
	case carried > limit:
		t.slow, t.fast, t.confirmed, t.slowed = time.Time{}, now, true, false
	case capacity > 0 && capacity < limit:
		if now.Sub(t.slow) > slowFor {
			t.firstSlow = now
		}
		t.slow = now
		lasting := now.Sub(t.firstSlow) > slowFor/2 && t.fast.Before(t.began)
		t.slowed = t.slowed || lasting && d.queue.Capacity() >= limit
	case t.slowed:
		t.slow = now
	}
	// A site that needs little never fills its links. If another's are slow, the night is long anyway.
	slow := now.Sub(t.slow) < slowFor || now.Sub(t.slowThere) < slowFor && t.fast.Before(t.firstSlowThere)
	t.unsure = !slow && !t.confirmed && (now.Sub(t.began) < trial || pending && now.Sub(t.began) < longestTrial)
	before := t.effort
	switch drain := d.queue.Drain(); {
	case slow:
		t.effort = segment.Patient
	case drain > strongAfter && d.unpacking < unpackingPerNode*nodes/4: // This site keeps up with what arrives.
		t.effort = segment.Strong
	case now.Sub(t.crowded) > quietAfter || !t.confirmed:
		t.effort = segment.Open
	default:
		t.effort = segment.Quick
	}
	if t.effort != before {
		d.Log.Debug("changed the effort", "to", t.effort, "capacity", int(capacity), "carried", int(carried), "since", now.Sub(t.began))
	}
	if t.effort == segment.Quick {
		for _, o := range t.deferred {
			d.takeOffer(now, o)
		}
	}
	if t.effort == segment.Quick || now.Sub(t.busy) > workPause {
		t.deferred = nil
	}
}

func (t *thrift) noteWork(now time.Time) {
	if now.Sub(t.busy) > workPause {
		t.began, t.confirmed, t.toldFast, t.deferredBytes = now, false, false, 0
		t.effort = max(t.effort, segment.Open)
	}
	t.busy = now
}

// noteFetch takes the time that so many bytes spent on a link.
func (t *thrift) noteFetch(site string, link schedule.Stats, moved int, took time.Duration) {
	const doubt = 15 * time.Millisecond // about the round trip
	rate := float64(moved) / (max(took-link.Trip, 0) + doubt).Seconds()
	t.confirmed = t.confirmed || rate > max(link.Speed, t.limit)/4
	if t.peaks == nil {
		t.peaks = map[string]peak{}
	}
	if p := t.peaks[site]; rate > p.rate || time.Since(p.at) > slowFor {
		t.peaks[site] = peak{rate, time.Now()}
	}
}

// linkNews is what a site has seen of its links. One that needs little learns little from its own.
type linkNews uint8

const (
	noLinkNews linkNews = iota
	// asFastAsEver is said once in a stretch of work, and tooSlow for as long as the links are the limit.
	asFastAsEver
	tooSlow
)

// tell returns what the other sites should be told now.
func (t *thrift) tell(now time.Time) linkNews {
	switch slow := now.Sub(t.slow) < slowFor; {
	case slow && now.Sub(t.told) >= slowFor/3:
		t.told = now
		return tooSlow
	case !slow && t.confirmed && !t.toldFast:
		t.toldFast = true
		return asFastAsEver
	default:
		return noLinkNews
	}
}

func (t *thrift) hear(now time.Time, news linkNews) {
	switch news {
	case asFastAsEver:
		t.confirmed, t.toldFast = true, true
	case tooSlow:
		if now.Sub(t.slowThere) > 2*slowFor {
			t.firstSlowThere = now
		}
		t.slowThere = now
	case noLinkNews:
	}
}

// defers reports whether to pass over an offer of chunks that may travel
// as far fewer bytes once their snapshot's manifest is known.
func (t *thrift) defers(o deferredOffer) bool {
	if t.effort == segment.Quick {
		return false
	}
	t.deferredBytes += o.want.Size
	if t.effort <= segment.Open && t.deferredBytes > quietBytes {
		return false
	}
	if len(t.deferred) < maxDeferred {
		t.deferred = append(t.deferred, o)
	}
	return true
}

func (d *director) takeOffer(now time.Time, o deferredOffer) {
	if t := d.queue.Offer(now, o.backup, o.since, o.want, o.from); t != nil {
		d.checks[t]()
	}
}

// awaitEffort holds a check back while it is not known how its deferred chunks should travel.
// It reports whether their offers have been taken after all.
func (c *check) awaitEffort() (taken bool) {
	own := func(o deferredOffer) bool { return o.backup == c.Backup }
	for waited := false; ; waited = true {
		c.mu.Lock()
		t := &c.thrift
		deferred, unsure := slices.ContainsFunc(t.deferred, own), t.unsure && time.Since(t.crowded) <= quietAfter
		if !unsure {
			t.deferred = slices.DeleteFunc(t.deferred, own)
		}
		c.mu.Unlock()
		if !deferred || !unsure || !wait.Sleep(c.ctx, busyTick) {
			return waited && !deferred
		}
	}
}
