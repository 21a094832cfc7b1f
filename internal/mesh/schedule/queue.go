package schedule

import (
	"cmp"
	"slices"
	"time"
)

// linkQueue holds the segments that a link's site can serve.
type linkQueue struct {
	queues [classes]heap[entry]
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
	q.queues[seg.class].push(entry{seg, seg.version, t.rank(), t.sequence, run})
	q.count(seg, 1)
	q.live++
}

// forget is told of a segment whose entry has become stale.
func (q *linkQueue) forget(seg *Segment) {
	q.count(seg, -1)
	q.live--
}

func (q *linkQueue) head(c class) (entry, bool) {
	for {
		if e, ok := q.queues[c].first(entry.stale); !ok || !q.holdsBack(c, e) {
			return e, ok
		}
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
			q.queues[e.seg.class].push(e.entry)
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
