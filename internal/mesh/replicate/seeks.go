package replicate

import (
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/site/store"
)

// A delta saves the links most of a chunk, and costs the spindles a seek if its base lies alone. While the spindles
// would end the night, such chunks are fetched whole, until the links have as much to do. See journal/seeks-or-bytes.md.
const (
	// The spindles keep seeksAhead of work. No chunk comes whole to shorten a queue that is shorter.
	seeksAhead = 3 * time.Second
	// usualSeek is what a seek is taken to cost a spindle, until the site has timed some.
	usualSeek = 8 * time.Millisecond
	// seekMemory is the busy time over which they are timed, and baseMemory the bases over which they are counted.
	seekMemory, baseMemory = 30 * time.Second, 4096
	// wholeBytes is about what a compressed chunk takes on a link.
	wholeBytes = usualChunk / 3
)

// seekLoad is the work that deltas give the site's spindles. The director's mutex guards it.
type seekLoad struct {
	// asked is the bases of the deltas that are on a link, and due the seeks of those that have come and are not unpacked.
	asked, due int
	// done seeks have taken busy seconds, up to since. Both fade.
	done, busy float64
	since      time.Time
	// Of so many recent bases, lone lay alone. Both fade.
	bases, lone float64
}

// loneShare returns the share of the bases that cost a seek.
func (l *seekLoad) loneShare() float64 { return (l.lone + 1) / (l.bases + 1) }

// timeFor returns how long a site with that many spindles takes for some seeks.
func (l *seekLoad) timeFor(seeks float64, spindles int) time.Duration {
	const priorSeeks = 16
	each := (l.busy + priorSeeks*usualSeek.Seconds()/float64(spindles)) / (l.done + priorSeeks)
	return time.Duration(seeks * each * float64(time.Second))
}

// advance counts the time up to now, if seeks were due in it.
func (l *seekLoad) advance(now time.Time) {
	if l.due > 0 {
		busy := now.Sub(l.since).Seconds()
		keep := math.Exp(-busy / seekMemory.Seconds())
		l.done, l.busy = l.done*keep, l.busy*keep+busy
	}
	l.since = now
}

// landed ends a fetch, whose result may be nil.
func (l *seekLoad) landed(now time.Time, o *fetchOrder, r *fetchResult) (seeks int) {
	bases := len(o.Segment.Bases)
	if l.advance(now); !o.Spare {
		l.asked -= bases
	}
	if r == nil || r.Unpack == nil {
		return 0
	}
	keep := math.Exp(-float64(bases) / baseMemory)
	l.bases, l.lone = l.bases*keep+float64(bases), l.lone*keep+float64(r.Seeks+r.Spared)
	l.due += r.Seeks
	return r.Seeks
}

// unpacked ends the seeks that landed has returned.
func (l *seekLoad) unpacked(now time.Time, seeks int) {
	l.advance(now)
	l.due, l.done = l.due-seeks, l.done+float64(seeks)
}

// lags is the rule: the spindles have work ahead, and with the bases that wait for a link they would end after the links do.
func (l *seekLoad) lags(spindles, waitingBases int, links time.Duration) bool {
	if spindles == 0 {
		return false
	}
	ahead := float64(l.due) + float64(l.asked)*l.loneShare()
	return l.timeFor(ahead, spindles) > seeksAhead && l.timeFor(ahead+float64(waitingBases)*l.loneShare(), spindles) > links
}

// weighSeeks decides whether a fetch is to spare the spindles. It needs the director's mutex.
func (d *director) weighSeeks(f schedule.Fetch, order *fetchOrder) {
	bases := len(order.Segment.Bases)
	if bases == 0 {
		return
	}
	d.seeks.advance(time.Now())
	more := int(float64(bases) * d.seeks.loneShare() * wholeBytes)
	links := d.queue.Drain() + schedule.TimeFor(int64(more), d.queue.Capacity())
	if order.Spare = !f.Inline && d.seeks.lags(d.Store.Capacity.Spindles(), d.queue.WaitingBases(), links); order.Spare {
		d.queue.Enlarge(f.Segment, more)
	} else {
		d.seeks.asked += bases
	}
}

// loneBases returns those of a segment's bases that the site has, and that cost a seek each.
func loneBases(bases []chunk.Name, presence []store.Presence) (lone map[chunk.Name]bool) {
	lone = map[chunk.Name]bool{}
	for i, alone := range store.Alone(presence) {
		if alone {
			lone[bases[i]] = true
		}
	}
	return lone
}

// without returns the names that are not in a set.
func without(names []chunk.Name, set map[chunk.Name]bool) []chunk.Name {
	return slices.DeleteFunc(slices.Clone(names), func(name chunk.Name) bool { return set[name] })
}
