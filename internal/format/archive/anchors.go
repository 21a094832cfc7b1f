package archive

import (
	"cmp"
	"iter"
	"maps"
	"slices"
)

const (
	// At first one place in 2^anchorBits is an anchor.
	anchorBits = 12
	// maxAnchors bounds their memory, to some 10 MB. Beyond it they are thinned.
	maxAnchors = 1 << 18
	repeated   = -1
)

// anchors are samples of a file's content, by which the same stretch is found in another version.
type anchors struct {
	// places has the offset of each in the content, or repeated.
	places map[uint64]int64
	// thinned is how often half of them have been dropped.
	thinned int
}

// gear gives each byte a random number.
var gear = func() (table [256]uint64) {
	x := uint64(1)
	for i := range table {
		x = x*6364136223846793005 + 1442695040888963407
		table[i] = x ^ x>>29
	}
	return table
}()

// sample yields the offset and hash of each anchor. The hash depends on the 64 bytes before it.
func (a *anchors) sample(content []byte) iter.Seq2[int64, uint64] {
	return func(yield func(int64, uint64) bool) {
		var hash, last uint64
		limit := a.limit()
		for i, b := range content {
			if hash = hash<<1 + gear[b]; hash < limit && hash != last {
				last = hash
				if !yield(int64(i), hash) {
					return
				}
			}
		}
	}
}

func (a *anchors) limit() uint64  { return 1 << (64 - anchorBits - a.thinned) }
func (a *anchors) spacing() int64 { return 1 << (anchorBits + a.thinned) }

func (a *anchors) weight() int {
	if a == nil {
		return 0
	}
	return 40 * len(a.places)
}

// add takes in a stretch of content that begins at offset.
func (a *anchors) add(content []byte, offset int64) {
	for at, hash := range a.sample(content) {
		if _, seen := a.places[hash]; seen {
			a.places[hash] = repeated
		} else {
			a.places[hash] = offset + at
		}
	}
	for len(a.places) > maxAnchors {
		a.thinned++
		maps.DeleteFunc(a.places, func(hash uint64, _ int64) bool { return hash >= a.limit() })
	}
}

// interval is a stretch of content.
type interval struct{ from, to int64 }

// A streak is a run of anchors that lie alike in two versions.
type streak struct {
	now, old interval
	anchors  int
}

// streaks returns those of content. A lone anchor is most likely a common phrase, and is passed over.
func (a *anchors) streaks(content []byte) (found []streak) {
	const recent = 4
	for at, hash := range a.sample(content) {
		old, ok := a.places[hash]
		if !ok || old == repeated {
			continue
		}
		latest := found[max(0, len(found)-recent):]
		i := slices.IndexFunc(latest, func(s streak) bool {
			drift := old - s.old.to - (at - s.now.to)
			return old > s.old.to && max(drift, -drift) < 8*a.spacing() && at-s.now.to < 64*a.spacing()
		})
		if i < 0 {
			found = append(found, streak{interval{at, at}, interval{old, old}, 1})
			continue
		}
		s := latest[i]
		s.now.to, s.old.to, s.anchors = at, old, s.anchors+1
		found = append(slices.Delete(found, len(found)-len(latest)+i, len(found)-len(latest)+i+1), s)
	}
	return slices.DeleteFunc(found, func(s streak) bool { return s.anchors < 3 })
}

// match returns, in order, the stretches of the old content that content resembles, and how many anchors say so.
func (a *anchors) match(content []byte) (stretches []interval, votes int) {
	streaks := a.streaks(content)
	// What lies just beyond a streak's outermost anchors most likely matches too.
	margin := 16 * a.spacing()
	for _, s := range streaks {
		before, after := min(margin, s.now.from), min(margin, int64(len(content))-s.now.to)
		votes += s.anchors
		stretches = append(stretches, interval{max(0, s.old.from-before-a.spacing()), s.old.to + after + a.spacing()})
	}
	slices.SortFunc(stretches, func(x, y interval) int { return cmp.Compare(x.from, y.from) })
	var merged []interval
	for _, s := range stretches {
		if n := len(merged) - 1; n >= 0 && s.from <= merged[n].to+stepContent {
			merged[n].to = max(merged[n].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	return merged[:min(len(merged), maxStretches)], votes
}
