package schedule

import (
	"cmp"
	"slices"
	"time"
)

// While data waits, the openers of its class get one byte of the link for each dataPerOpener of that.
// Otherwise a link that gets snapshots faster than it carries their plans would finish none.
const dataPerOpener = 7

// isOpener reports whether the segment is the first page of a missed snapshot's plan. It goes
// first by its rank, since a snapshot has no place in the order until that page has told its need.
func (seg *Segment) isOpener() bool {
	return seg.backlog && seg.Plan != nil && seg.Plan.Skip == 0 && seg.Transfer.errand == nil
}

// linkQueue holds the segments that a link's site can serve.
type linkQueue struct {
	// queues has one for each class, and then one for each class's openers.
	queues [2 * classes]heap[entry]
	// openerCredit is the bytes that openers may take ahead of the data of their class.
	openerCredit int
	// left are those that it has left to other links, oldest first.
	left []leftEntry
	// pool counts them all, and live is their number. Entries beyond that are stale.
	pool
	live int
	// seed gives each link its own order of a transfer's runs. Sites that took them in the
	// same order would choose the same segment before hearing of each other's choice.
	seed uint64
}

// entry is a segment's place in one link's queue.
type entry struct {
	seg     *Segment
	version int
	// rank and sequence are those of its transfer when it was queued.
	rank          int64
	sequence, run uint64
}

type leftEntry struct {
	entry
	at time.Time
}

func (e entry) stale() bool { return e.version != e.seg.version }

func (e entry) before(other entry) bool {
	return cmp.Or(
		cmp.Compare(e.rank, other.rank), cmp.Compare(e.sequence, other.sequence),
		cmp.Compare(e.seg.page, other.seg.page), cmp.Compare(e.run, other.run), cmp.Compare(e.seg.Part, other.seg.Part),
	) < 0
}

func newLinkQueue(seed uint64) linkQueue {
	q := linkQueue{seed: seed}
	for c := range q.queues {
		q.queues[c].less = entry.before
	}
	return q
}

// shuffle is the finalizer of SplitMix64.
func shuffle(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (q *linkQueue) push(seg *Segment) {
	t := seg.Transfer
	run := seg.Run
	if !seg.Want.Segment.Sequential() {
		run = shuffle(run + q.seed)
	}
	q.queueOf(seg).push(entry{seg, seg.version, t.rank(), t.sequence, run})
	q.count(seg, 1)
	q.live++
}

// forget is told of a segment whose entry has become stale.
func (q *linkQueue) forget(seg *Segment) {
	q.count(seg, -1)
	q.live--
}

func (q *linkQueue) queueOf(seg *Segment) *heap[entry] {
	if seg.isOpener() {
		return &q.queues[classes+seg.class]
	}
	return &q.queues[seg.class]
}

// head returns the entry of a class that is next. It is the first of its queue.
func (q *linkQueue) head(c class) (entry, bool) {
	e, ok := q.queues[c].first(entry.stale)
	for ok && q.holdsBack(c, e) {
		e, ok = q.queues[c].first(entry.stale)
	}
	if opener, waits := q.queues[classes+c].first(entry.stale); waits && (!ok || q.openerCredit >= 0 && opener.before(e)) {
		return opener, true
	}
	return e, ok
}

// shareWithOpeners accounts for a segment that starts. The debt is one opener's at most, and the credit about a megabyte.
func (q *linkQueue) shareWithOpeners(seg *Segment, size int) {
	if seg.isOpener() {
		q.openerCredit = max(q.openerCredit-size, -size)
	} else {
		q.openerCredit = min(q.openerCredit+(size+dataPerOpener-1)/dataPerOpener, maxMoving*usualPlan/dataPerOpener)
	}
}

func (q *linkQueue) firstLeft() (entry, bool) {
	if len(q.left) == 0 {
		return entry{}, false
	}
	return q.left[0].entry, true
}

// takeBack returns the segments that no other link has taken in time to their places.
func (q *linkQueue) takeBack(now time.Time) {
	q.left = slices.DeleteFunc(q.left, func(e leftEntry) bool {
		if !e.stale() && now.Sub(e.at) >= leftFor {
			q.queueOf(e.seg).push(e.entry)
			return true
		}
		return e.stale()
	})
}

// compact drops the stale entries once they are the most.
func (q *linkQueue) compact() {
	total := 0
	for c := range q.queues {
		total += q.queues[c].Len()
	}
	for c := 0; c < len(q.queues) && total > 2*q.live; c++ {
		q.queues[c].rebuild(entry.stale)
	}
}
