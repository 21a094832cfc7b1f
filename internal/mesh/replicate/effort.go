package replicate

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/wait"
)

// A byte is worth saving if the free processors take less time over that than the links would to carry it.
// savingCost is the processor seconds that opening files and the strong coder take at a site for each
// byte that they save it. journal/coders.md has the measurements.
const savingCost = 0.55e-6

const (
	// After a workPause the links must show their rate afresh, and are given as long as trial for that. Meanwhile
	// compressed files wait, and each link gets trialBytes of other compressible data at first and for each second, which might have been made smaller.
	workPause, trial, trialBytes = time.Second, 3 * time.Second, 3 << 19
	// peakLife is how long one quick segment shows that its link is fast, and tellEvery how often other sites hear the rate.
	peakLife, tellEvery = 3 * time.Second, time.Second

	// A site is quiet once it has had at most quietTransfers at a time for quietAfter. It then has up to
	// quietBytes of compressed files opened whatever its links' rate, since that delays nothing else.
	quietTransfers, quietAfter, quietBytes = 3, 5 * time.Second, 256 << 20
	// maxDeferred bounds the offers that are kept in case the links turn out to be fast.
	maxDeferred = 1024
)

// effortFor is the rule. free is in processors, and rate in bytes a second.
func effortFor(free, rate float64) segment.Effort {
	if free/rate > savingCost {
		return segment.Open | segment.Strong
	}
	return segment.Quick
}

// effortState is what the director remembers to apply the rule. Its mutex guards it.
type effortState struct {
	level segment.Effort
	idle  cpu.IdleMeter
	peaks map[string]peak
	// began and busy are the ends of the latest stretch of work, and crowded is when it last had many transfers.
	began, busy, crowded time.Time
	// shown is the rate that the links have shown in that stretch, and heard the lowest that another site's lately have, or zero.
	shown, heard  float64
	heardAt, told time.Time
	// unsure says that there is neither yet.
	unsure bool

	// deferred are offers of compressed files, which can be opened only after their commit. paced are those beyond trialBytes.
	deferred, paced []deferredOffer
	deferredBytes   int
	// tried is the compressible bytes that have been taken from each site in this stretch.
	tried map[string]int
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
	e := &d.effort
	if !d.queue.Idle() {
		e.noteWork(now)
	}
	if now.Sub(e.busy) > workPause {
		e.deferred, e.unsure = nil, false
		d.takePaced(now)
		return
	}
	if d.queue.Transfers() > quietTransfers {
		e.crowded = now
	}
	// Busy processors count for half: the night that they would delay may be waiting for the links anyway.
	free := d.processors() * (1 + e.idle.Share(now)) / 2
	d.measureLinks(now, free/savingCost)
	// A site that needs little never fills its links, and goes by those of the others.
	rate := cmp.Or(e.shown, e.heard)
	quiet := now.Sub(e.crowded) > quietAfter && e.deferredBytes <= quietBytes
	e.unsure = rate == 0 && !quiet && now.Sub(e.began) < trial
	level := effortFor(free, cmp.Or(rate, d.queue.Capacity()))
	if e.unsure || quiet {
		level |= segment.Open
	}
	if level != e.level {
		d.Log.Debug("changed the effort", "to", level, "spare", int(free), "shown", int(e.shown), "heard", int(e.heard), "since", now.Sub(e.began))
	}
	e.level = level
	d.takePaced(now)
	if !level.Has(segment.Open) {
		for _, o := range e.deferred {
			d.takeOffer(now, o)
		}
		e.deferred = nil
	}
}

// processors estimates the site's, taking its other machines to be like this one.
func (d *director) processors() float64 {
	live, machines := d.Group.Live(), map[domain.Place]bool{}
	for _, m := range live {
		machines[domain.Of("", m.Addr)] = true
	}
	return float64(min(runtime.GOMAXPROCS(0)*len(live), runtime.NumCPU()*len(machines)))
}

// measureLinks sets shown once it is clear on which side of limit the links are.
// Busy nodes can only make links seem slower, so what has arrived quickly outweighs a queue that moves slowly.
func (d *director) measureLinks(now time.Time, limit float64) {
	e, least := &d.effort, 0.0
	for site, m := range d.meters {
		rate := float64(m.rate())
		if p := e.peaks[site]; now.Sub(p.at) < peakLife {
			rate = max(rate, p.rate)
		}
		least += min(rate, cmp.Or(d.queue.Link(site).Stats().Cap, rate))
	}
	least = min(least, cmp.Or(siteCap(*d.limits.Load(), d.site), least)) // Under a cap segments still cross at full speed.
	observed := d.queue.Observed(now)
	if least > limit || observed < limit {
		first := e.shown == 0
		e.shown = max(least, observed)
		if first && e.shown < limit {
			d.queue.Slowed(e.shown) // Or all that has waited would be asked of the first link that has it.
		}
	}
}

func (e *effortState) noteWork(now time.Time) {
	if now.Sub(e.busy) > workPause {
		e.began, e.shown, e.deferredBytes, e.tried = now, 0, 0, map[string]int{}
		e.level |= segment.Open
		if now.Sub(e.heardAt) > 2*tellEvery {
			e.heard = 0
		}
	}
	e.busy = now
}

// noteFetch takes the time that so many bytes spent on a link.
func (e *effortState) noteFetch(site string, link schedule.Stats, moved int, took time.Duration) {
	const tripError = 3 * time.Millisecond // in the estimate of the round trip
	rate := float64(moved) / (max(took-link.Trip, 0) + tripError).Seconds()
	if e.peaks == nil {
		e.peaks = map[string]peak{}
	}
	if p := e.peaks[site]; rate > p.rate || time.Since(p.at) > peakLife/2 {
		e.peaks[site] = peak{rate, time.Now()}
	}
}

// linkNews is the bytes a second that the links into a site have just shown.
type linkNews float64

const noLinkNews linkNews = 0

// tell returns what the other sites should hear now.
func (e *effortState) tell(now time.Time) linkNews {
	if e.shown == 0 || now.Sub(e.told) < tellEvery || now.Sub(e.crowded) > quietAfter {
		return noLinkNews
	}
	e.told = now
	return linkNews(e.shown)
}

func (e *effortState) hear(now time.Time, news linkNews) {
	if rate := float64(news); rate > 0 && (rate < e.heard || now.Sub(e.heardAt) > 2*tellEvery) {
		e.heard, e.heardAt = rate, now
	}
}

// defers reports whether to pass over an offer of chunks that may travel
// as far fewer bytes once their snapshot's manifest is known.
func (e *effortState) defers(o deferredOffer) bool {
	e.deferredBytes += o.want.Size
	if e.level.Has(segment.Open) && len(e.deferred) < maxDeferred {
		e.deferred = append(e.deferred, o)
	}
	return e.level.Has(segment.Open)
}

// compressible guesses, from the size of its body, whether a segment's chunks have been compressed or patched.
func compressible(s segment.Segment, size int) bool { return size < len(s.Names)*usualChunk*3/4 }

func (d *director) takeOffer(now time.Time, o deferredOffer) {
	e := &d.effort
	if e.unsure && compressible(o.want.Segment, o.want.Size) && o.want.Body == nil {
		allowed := trialBytes * (1 + int(now.Sub(e.began)/time.Second))
		if e.tried[o.from.Site] > allowed && o.want.Ticket == 0 && len(e.paced) < maxDeferred {
			e.paced = append(e.paced, o)
			d.queue.StillRunning(now, o.backup)
			return
		}
		e.tried[o.from.Site] += o.want.Size
	}
	if t := d.queue.Offer(now, o.backup, o.since, o.want, o.from); t != nil {
		d.checks[t]()
	}
}

// takePaced takes those of the paced offers that need wait no longer.
func (d *director) takePaced(now time.Time) {
	paced := d.effort.paced
	d.effort.paced = nil
	for _, o := range paced {
		d.takeOffer(now, o)
	}
}

// awaitEffort holds a check back while it is not known how its deferred chunks should travel.
// It reports whether their offers have been taken after all.
func (c *check) awaitEffort() (taken bool) {
	own := func(o deferredOffer) bool { return o.backup == c.Backup }
	for waited := false; ; waited = true {
		c.mu.Lock()
		e := &c.effort
		deferred, unsure := slices.ContainsFunc(e.deferred, own) || slices.ContainsFunc(e.paced, own), e.unsure
		if !unsure {
			e.deferred = slices.DeleteFunc(e.deferred, own)
		}
		c.mu.Unlock()
		if !deferred || !unsure || !wait.Sleep(c.ctx, busyTick) {
			return waited && !deferred
		}
	}
}
