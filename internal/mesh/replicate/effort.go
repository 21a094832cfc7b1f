package replicate

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
)

// savings are the ways to make a body smaller, the cheapest first. Each costs about so much
// processor time at a site for a megabyte that it saves. journal/coders.md has the measurements.
var savings = []struct {
	way  segment.Effort
	cost time.Duration
}{{segment.Open, 100 * time.Millisecond}, {segment.Strong, 400 * time.Millisecond}}

const (
	// leastIdle is the share of the processors that counts as idle when none is.
	leastIdle = 1.0 / 8
	// After a workPause the links are measured afresh.
	workPause = time.Second
	// Files are opened from the first moment if what is owed would take surelyOpen at the rates that the links had before.
	surelyOpen = 2 * time.Second
	// The links may have slowed since they last worked. So during the first trial of a stretch, files that could
	// be opened are asked for unopened only as far as a link has shown that it carries in a second, or leastUnopened.
	trial, leastUnopened = 3 * time.Second, segmentSize * 3 / 2

	// A site is quiet once it has had at most quietTransfers at a time for quietAfter. It then has up to
	// quietBytes of compressed files opened even without a queue, since that delays nothing else.
	quietTransfers, quietAfter, quietBytes = 3, 5 * time.Second, 256 << 20
	// maxDeferred bounds the offers that wait for their commits. Those that will not be opened are taken keptBusy ahead of the links.
	maxDeferred, keptBusy = 1024, 500 * time.Millisecond
)

// effortFor is the rule: a saving is made if the idle processors can pay for it before
// the links' queue runs out. idle is a share of the processors.
func effortFor(queue time.Duration, idle float64) (effort segment.Effort) {
	for _, s := range savings {
		if queue.Seconds()*max(idle, leastIdle) > s.cost.Seconds() {
			effort |= s.way
		}
	}
	return effort
}

// effortState is what the director remembers to apply the rule. Its mutex guards it.
type effortState struct {
	level segment.Effort
	quiet bool
	bound linkBound
	idle  cpu.IdleMeter
	// began and busy are the ends of the latest stretch of work, and crowded is when it last had many transfers.
	began, busy, crowded time.Time
	// links are those that have carried a body in that stretch. slowed says that they have turned out far slower than before it.
	links  map[string]*linkUse
	slowed bool
	// deferred are offers of compressed files, which can be opened only after their commit.
	deferred []deferredOffer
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
	// A timer alone is no work: a reminder may come half a minute after its segment.
	if d.queue.HasSegments() || !d.queue.Idle() && len(d.checks)+len(e.deferred) > 0 {
		d.noteWork(now)
	}
	if now.Sub(e.busy) > workPause {
		e.deferred = nil
		d.queue.LimitUnopened(0)
		return
	}
	if d.queue.Transfers() > quietTransfers {
		e.crowded = now
	}
	owed, siteCap := d.queue.Owed(), siteCap(*d.limits.Load(), d.site)
	var rate, fastest, remembered float64
	for _, o := range e.deferred {
		owed += int64(o.want.Size)
	}
	for _, site := range d.holders.listening {
		link := d.queue.Link(site).Stats()
		if link.Rate > 0 {
			remembered += link.Speed
		}
		if use := e.links[site]; use != nil {
			own := schedule.Tighter(use.rate(), link.Cap)
			rate, fastest = rate+own, max(fastest, schedule.Tighter(own, siteCap))
		}
	}
	if !e.slowed { // Or all that waits would be asked of the first link that has it.
		e.slowed = d.queue.Slowed(max(rate, d.queue.Observed(now)))
	}
	var queue time.Duration
	if rate > 0 {
		queue = schedule.TimeFor(owed, schedule.Tighter(rate, siteCap))
	}
	idle := e.idle.Share(now)
	level := effortFor(e.proven(now, queue), idle)
	e.quiet = now.Sub(e.crowded) > quietAfter && owed <= quietBytes
	if e.quiet || schedule.TimeFor(owed, remembered) > surelyOpen {
		level |= segment.Open
	}
	e.bound.note(now, e.proven(now, queue), fastest)
	level |= d.assuredSavings(now)
	if level != e.level {
		d.Log.Debug("changed the effort", "to", level, "queue", queue, "idle", idle, "rate", int(rate), "since", now.Sub(e.began))
	}
	e.level = level
	d.queue.LimitUnopened(e.mostUnopened(now, fastest))
	// Only enough is taken to keep the links busy, since the queue may yet grow.
	for len(e.deferred) > 0 && !level.Has(segment.Open) && d.queue.Owed() < segmentSize+int64(rate*keptBusy.Seconds()) {
		d.takeOffer(now, e.deferred[0])
		e.deferred = e.deferred[1:]
	}
}

// proven counts a queue for no longer than the work has lasted. The first bodies cross links that
// are starting up, between nodes that are at their busiest, and can show a hundredth of the rate.
func (e *effortState) proven(now time.Time, queue time.Duration) time.Duration {
	return min(queue, now.Sub(e.began))
}

// mostUnopened returns the bytes that a link may carry with a file that could be opened and is not, or zero for any.
// A window at the rate that is remembered may hold all of tonight's files, and a request can't be taken back.
func (e *effortState) mostUnopened(now time.Time, fastest float64) int64 {
	if e.level.Has(segment.Open) || now.Sub(e.began) >= trial {
		return 0
	}
	return max(int64(fastest), leastUnopened)
}

// on returns the effort to ask of a site. Opening never keeps a link waiting, since the link carries other work meanwhile.
func (e *effortState) on(site string) segment.Effort {
	if use := e.links[site]; use != nil && use.starved() && !e.quiet {
		return e.level & segment.Open
	}
	return e.level
}

// noteWork needs the director's mutex.
func (d *director) noteWork(now time.Time) {
	e := &d.effort
	if now.Sub(e.busy) > workPause {
		e.began, e.links, e.slowed, e.level = now, map[string]*linkUse{}, false, segment.Open|d.assuredSavings(now)
	}
	e.busy = now
}

// noteFetch takes a body that has just come over a link, after took in all.
func (d *director) noteFetch(now time.Time, f schedule.Fetch, r *fetchResult, took time.Duration) {
	e, link := &d.effort, d.queue.Link(f.From.Site).Stats()
	use := e.links[f.From.Site]
	if use == nil && r.Moved >= leastTelling {
		use = &linkUse{credit: mostCredit}
		e.links[f.From.Site] = use
	}
	if use == nil || r.Moved == 0 {
		return
	}
	waited := min(use.arrived(now, r.Moved, max(r.OnLink-link.Trip, 0)), took-r.OnLink)
	if !use.slowed {
		use.slowed = d.queue.Link(f.From.Site).Carried(use.rate(), time.Duration(use.busy*float64(time.Second)))
	}
	rate := schedule.Tighter(use.rate(), schedule.Tighter(link.Cap, siteCap(*d.limits.Load(), d.site)))
	if r.OnFound {
		use.settle(schedule.TimeFor(int64(max(f.Size-r.Moved, 0)), rate) - waited)
	} else if r.Recoded && !r.Opened {
		use.settle(schedule.TimeFor(int64(r.Moved/recodedPerSaved), rate) - waited)
	}
}

// defers reports whether to pass over an offer of chunks that may travel as far fewer bytes once their
// snapshot's manifest is known. chooseEffort takes it after all if that is not worth the wait.
func (e *effortState) defers(o deferredOffer) bool {
	if len(e.deferred) >= maxDeferred {
		return e.level.Has(segment.Open)
	}
	e.deferred = append(e.deferred, o)
	return true
}

// dropDeferred forgets a backup's offers, once a check has asked for what it lacks.
func (e *effortState) dropDeferred(backup record.Key) {
	e.deferred = slices.DeleteFunc(e.deferred, func(o deferredOffer) bool { return o.backup == backup })
}

// compressible guesses, from the size of its body, whether a segment's chunks have been compressed or patched.
func compressible(s segment.Segment, size int) bool { return size < len(s.Names)*usualChunk*3/4 }

func (d *director) takeOffer(now time.Time, o deferredOffer) {
	if t := d.queue.Offer(now, o.backup, o.since, o.want, o.from); t != nil {
		d.checks[t]()
	}
}
