package schedule

import "math"

// costError is the share by which the sum of snapshots' costs may miss what they take, apart from chunks that they share.
const costError = 0.1

// fairSample is a share of the costs. Until far more than that has been queued, it is not known how often chunks repeat.
const fairSample = 0.01

// account compares the costs of snapshots with what has come for them, since the queue last had all that the site lacked.
// It can't be kept for each, since a job's newest snapshot comes first and brings what the older ones added.
type account struct {
	// opening is what the queue had then.
	opening, cost, arrived float64
	// unbounded says that one of the snapshots was Unbounded.
	unbounded bool
}

func (a *account) enter(t *Transfer) {
	if !t.entered {
		t.entered, a.cost, a.arrived, a.unbounded = true, a.cost+float64(t.Cost), a.arrived+float64(t.arrivedEarly), a.unbounded || t.Unbounded
	}
}

// share is what the site lacks of the backups that one site took.
type share struct {
	// queued is the bytes of its segments, and distinct how much of those will travel. unqueued is the cost of the other snapshots.
	queued, unqueued float64
	distinct         ratio
	// holders have all of it, and sources have or are fetching some.
	holders, sources linkSet
}

// work is all that the site lacks.
type work struct {
	bytes  bounds
	shares ordered[string, *share]
	// queued is the distinct bytes in the queue, of which running are of backups that have not committed.
	queued, running float64
	// guessed is the bytes of the segments whose sizes are not Exact.
	guessed float64
	// unqueued is the cost of the snapshots that may lack more than their segments, if beyond says that there are any.
	unqueued float64
	beyond   bool
	// unbounded says that one of those is Unbounded.
	unbounded bool
	// leftOut is the part of unqueued for the snapshots that are not held, and so not in the account.
	leftOut float64
}

func (w *work) none() bool { return w.shares.len() == 0 }

func (w *work) shareOf(origin string) *share {
	if w.shares.get(origin) == nil {
		w.shares.put(origin, &share{holders: math.MaxUint64})
	}
	return w.shares.get(origin)
}

func (s *Scheduler) workLeft() *work {
	w, seen := &work{}, set[uint64]{}
	limit := math.MaxUint64 / uint64(1+(s.memory.offered.used+s.memory.newest.used+s.memory.history.used)/maxMarks)
	var running ratio
	add := func(t *Transfer) (bytes float64) {
		sh := w.shareOf(t.madeAt())
		holders := s.linksWhere(func(l *Link) bool { return t.isAt(l.Site) })
		sh.holders, sh.sources = sh.holders&holders, sh.sources|holders
		unqueued := t.Cost - t.fetchedSize
		for seg := range t.segments.keys() {
			if !seg.arrived {
				size, novel := float64(s.likely(seg)), s.night.seen.compare(seg, limit, seen)
				each := size / float64(max(len(seg.Segment.Names), 1))
				sh.distinct.add(novel.part*each, novel.whole*each)
				sh.sources |= s.linksWhere(func(l *Link) bool { return seg.source(l) != nil })
				if !seg.Exact {
					w.guessed += size
				}
				bytes, unqueued = bytes+size, unqueued-int64(seg.Size)
			}
		}
		if sh.queued += bytes; !t.allQueued(unqueued) {
			sh.unqueued, w.beyond, w.unbounded = sh.unqueued+float64(max(unqueued, 0)), true, w.unbounded || t.Unbounded
		}
		return bytes
	}
	for _, t := range s.byID.all() {
		if !t.lost || t.stage != parked {
			s.night.account.enter(t)
			running.add(0, add(t))
		}
	}
	for t := range s.uncommitted.keys() {
		if t.segments.len() > 0 {
			bytes := add(t)
			running.add(bytes, bytes)
		}
	}
	s.addLeftOut(w)
	for _, sh := range w.shares.all() {
		w.queued, w.unqueued = w.queued+sh.queued*sh.distinct.value(), w.unqueued+sh.unqueued
	}
	w.running = w.queued * running.value()
	w.bytes = s.night.bytesLeft(w)
	return w
}

// allQueued reports whether the transfer's segments are all that it lacks, given the part of its cost that none has covered.
func (t *Transfer) allQueued(uncovered int64) bool {
	if t.stage != active || !t.planned { // Offers wait at their site while the queue is full.
		return t.stage == offered || t.Offered() && uncovered <= 0 && t.stage == active && !t.planning
	}
	return !t.asleep && t.Resume.Skip == 0
}

// bytesLeft adds to the queue what the account says. Backups that ran at once may each have been charged
// for a chunk that they share. At most that happened as often as segments have repeated chunks.
func (n *night) bytesLeft(w *work) bounds {
	if !w.beyond {
		return bounds{w.queued, w.queued}
	}
	a, distinct := n.account, n.distinct
	a.cost += w.leftOut
	distinct.add(0, a.cost*fairSample)
	for _, sh := range w.shares.all() {
		distinct.add(sh.queued*sh.distinct.value(), sh.queued)
	}
	yield := n.offerYield.value()
	rest := func(factor float64) float64 { return max(w.queued, w.running+a.opening+a.cost*yield*factor-a.arrived) }
	most, singly := rest(1+costError), w.queued+w.unqueued*yield
	if a.unbounded || most == w.queued { // The costs don't cover what has come.
		most = singly
	}
	most = min(most, singly+w.guessed*(maxYield-1))
	if w.unbounded {
		most = math.Inf(1)
	}
	return bounds{min(rest(distinct.value()-costError), singly), most}
}
