package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// nightSpan is how long what has arrived counts as tonight's, once the site has caught up.
	nightSpan = 12 * time.Hour
	// Samples are sampleEvery apart, and sampleEach more for each snapshot or segment that one has to look at.
	sampleEvery, sampleEach = time.Second, 100 * time.Microsecond
	// Older samples are thinned to one in each part in sampleShare of their age. A month leaves about a thousand.
	sampleShare = 48
)

// counts only grow. Each is in bytes on the wire.
type counts struct {
	// arrived is what segments have brought, and expected what they were thought to when they started.
	arrived, expected int64
	// added is the work that has been heard of.
	added int64
	// byOrigin divides arrived by the site that took the backup, and byLink by the one that sent it.
	byOrigin, byLink map[string]int64
}

type sample struct {
	at time.Time
	counts
	left int64
}

// night is the record of the site's progress.
type night struct {
	counts
	// samples are oldest first.
	samples []sample
	// behind is since when the site has lacked something, or zero.
	behind time.Time
	// steady is since when the links in reach have been the same as well.
	steady time.Time
	reach  linkSet
	stretch
}

// stretch is what the site has learnt since it fell behind.
type stretch struct {
	seen    sightings
	account account
	// largest is the most that a segment has brought.
	largest int64
	// distinct is the share of the segments' bytes that no earlier segment had.
	// offerYield is what offered chunks took, over what their offers said. Costs are sums of offers.
	distinct, offerYield ratio
}

// Point is the progress at one time.
type Point struct {
	At            time.Time
	Arrived, Left int64
}

// Progress describes the night, as api.Progress does.
type Progress struct {
	// Points are oldest first. There are none if nothing has come or is missing.
	Points []Point
	Ended  bool
	// Sized says that the last point's Left is known to within about a third.
	Sized bool
	// ETA is the time that the rest will take, or zero unless that is known to within about a third.
	ETA time.Duration
}

func (t *Transfer) madeAt() string { return cmp.Or(t.origin, t.MadeAt) }

// heardOf notes new work.
func (n *night) heardOf(now time.Time, bytes int64) {
	if n.behind.IsZero() {
		n.note(now, 0)
		n.behind, n.steady = now, now
	}
	n.added += bytes
}

func (n *night) offered(now time.Time, t *Transfer, bytes int64) {
	if t.offeredBytes += bytes; t.stage == offered { // Otherwise its cost has told of it.
		n.heardOf(now, bytes)
	}
}

func (n *night) fetched(seg *Segment, moved int) {
	t := seg.Transfer
	if seg.arrived = true; t.IsErrand() {
		return
	}
	bytes, expected, novel := int64(max(moved, len(seg.Body))), float64(seg.Size), n.seen.add(seg)
	if novel.whole == 0 {
		novel = ratio{float64(min(bytes, 1)), 1}
	}
	if l := seg.flight.link; l != nil {
		n.byLink[l.Site] += bytes
		expected = float64(seg.flight.size)
	}
	n.byOrigin[t.madeAt()] += bytes
	n.arrived, n.expected, n.largest = n.arrived+bytes, n.expected+int64(expected*novel.value()), max(n.largest, bytes)
	n.distinct.add(expected*novel.value(), expected)
	if seg.Offered {
		n.offerYield.add(float64(bytes), float64(seg.Size)*novel.value())
	}
	if t.fetchedSize += int64(seg.Size); !t.entered {
		t.arrivedEarly += bytes
	} else {
		n.account.arrived += float64(bytes)
	}
}

// note adds a sample, and thins the older ones.
func (n *night) note(now time.Time, left int64) {
	next := sample{now, n.counts, left}
	next.byOrigin, next.byLink = maps.Clone(n.byOrigin), maps.Clone(n.byLink)
	all, kept := n.tonight(now), n.samples[:0]
	for i, s := range all {
		if i == 0 || i == len(all)-1 || all[i+1].at.Sub(kept[len(kept)-1].at) > now.Sub(s.at)/sampleShare {
			kept = append(kept, s)
		}
	}
	kept = append(kept, next)
	n.samples = kept
}

func (n *night) tonight(now time.Time) []sample {
	from := now.Add(-nightSpan)
	if !n.behind.IsZero() && n.behind.Before(from) {
		from = n.behind
	}
	first, _ := slices.BinarySearchFunc(n.samples, from, func(s sample, t time.Time) int { return s.at.Compare(t) })
	return n.samples[first:]
}

// sampleNight takes a sample if one is due.
func (s *Scheduler) sampleNight(now time.Time) {
	n := &s.night
	if reach := s.linksWhere(func(*Link) bool { return true }); reach != n.reach {
		n.reach, n.steady = reach, now
	}
	if n.behind.IsZero() || now.Sub(n.samples[len(n.samples)-1].at) < sampleEvery+sampleEach*time.Duration(s.byID.len()+s.leftOut.len()+len(s.segments)) {
		return
	}
	w := s.workLeft()
	left, _ := w.bytes.estimate()
	n.note(now, int64(left))
	if !w.beyond {
		n.account = account{opening: w.queued - w.running}
	}
	if w.none() {
		n.behind, n.stretch = time.Time{}, stretch{}
	}
}

// Progress takes time in proportion to the pending snapshots and their segments.
func (s *Scheduler) Progress(now time.Time) Progress {
	n, w := &s.night, s.workLeft()
	left, sized := w.bytes.estimate()
	p := Progress{Ended: w.none(), Sized: sized && w.guessed+w.unqueued <= left/4} // Guesses count once an estimate of the time has tried them.
	samples := n.tonight(now)
	if !n.behind.IsZero() {
		samples = append(slices.Clip(samples), sample{at: now, counts: n.counts, left: int64(left)})
	}
	for _, at := range samples {
		p.Points = append(p.Points, Point{at.at, at.arrived - samples[0].arrived, at.left})
	}
	p.ETA = s.eta(now, w)
	p.Sized = p.Sized || p.ETA > 0
	return p
}
