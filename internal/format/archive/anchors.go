package archive

import (
	"cmp"
	"math"
	"slices"
)

const (
	// One place in anchorSpacing is an anchor.
	anchorBits    = 12
	anchorSpacing = 1 << anchorBits
	// drift is by how much the distance between two anchors may change, if they still lie alike.
	drift = 8 * anchorSpacing
	// sparseAnchors is how many are kept of several steps whose points have been dropped.
	sparseAnchors = 1024
)

// An anchor is a sample of a file's content, by which the same place is found in another version.
// Its hash depends on the 64 bytes before it.
type anchor struct {
	hash uint64
	at   int64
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

// anchorsIn returns the anchors of content that begins at offset. Whatever the content, they are few.
func anchorsIn(content []byte, offset int64) (found []anchor) {
	var hash, last uint64
	most := 16 + 4*len(content)/anchorSpacing
	for i, b := range content {
		if hash = hash<<1 + gear[b]; hash < 1<<(64-anchorBits) && hash != last {
			last = hash
			if found = append(found, anchor{hash, offset + int64(i)}); len(found) == most {
				break
			}
		}
	}
	return slices.Clone(found)
}

// thin returns the anchors with the least hashes. All versions of the content agree on those.
func thin(anchors []anchor) []anchor {
	slices.SortFunc(anchors, func(a, b anchor) int { return cmp.Compare(a.hash, b.hash) })
	return slices.Clone(anchors[:min(len(anchors), sparseAnchors)])
}

// Hit is an anchor that a file's content has at Now, and its old version's at Old.
type Hit struct {
	_        struct{} `cbor:",toarray"`
	Now, Old int64
}

// hits returns, in their order, those of the anchors that the old steps have. Of several places it takes
// the one that best goes on from the hits before, which at first are expected shift bytes later in the old version.
func hits(anchors []anchor, old []step, shift int64) (found []Hit) {
	const commonPhrase = 32
	places := make(map[uint64][]int64, len(anchors))
	var filter [1 << 16]bool // spares most look-ups
	for _, a := range anchors {
		places[a.hash], filter[uint16(a.hash>>24)] = nil, true
	}
	for _, s := range old {
		for _, a := range s.anchors {
			if !filter[uint16(a.hash>>24)] {
				continue
			}
			if at, ok := places[a.hash]; ok && len(at) < commonPhrase {
				places[a.hash] = append(at, a.at)
			}
		}
	}
	last := shift
	for _, a := range anchors {
		at := places[a.hash]
		if len(at) == 0 || len(at) == commonPhrase {
			continue
		}
		off := func(old, shift int64) int64 { return max(old-a.at-shift, a.at+shift-old) }
		best := slices.MinFunc(at, func(x, y int64) int {
			return cmp.Compare(min(off(x, shift), off(x, last)+drift), min(off(y, shift), off(y, last)+drift))
		})
		if off(best, last) < drift { // Two in a row agree.
			shift = best - a.at
		}
		found, last = append(found, Hit{Now: a.at, Old: best}), best-a.at
	}
	return found
}

// interval is a stretch of content.
type interval struct{ from, to int64 }

// A streak is a run of anchors that lie alike in two versions.
type streak struct {
	now, old interval
	anchors  int
}

// streaks returns those within a stretch of the new content. A lone anchor is most likely a common phrase, and is passed over.
func streaks(hits []Hit, within interval) (found []streak) {
	const recent = 4
	for _, h := range hits {
		if h.Now < within.from || h.Now >= within.to {
			continue
		}
		latest := found[max(0, len(found)-recent):]
		i := slices.IndexFunc(latest, func(s streak) bool {
			moved := h.Old - s.old.to - (h.Now - s.now.to)
			return h.Old > s.old.to && max(moved, -moved) < drift && h.Now-s.now.to < 64*anchorSpacing
		})
		if i < 0 {
			found = append(found, streak{interval{h.Now, h.Now}, interval{h.Old, h.Old}, 1})
			continue
		}
		s := latest[i]
		s.now.to, s.old.to, s.anchors = h.Now, h.Old, s.anchors+1
		found = append(slices.Delete(found, len(found)-len(latest)+i, len(found)-len(latest)+i+1), s)
	}
	return slices.DeleteFunc(found, func(s streak) bool { return s.anchors < 3 })
}

// inStreaks counts the hits that are more than common phrases.
func inStreaks(hits []Hit) (n int) {
	for _, s := range streaks(hits, interval{0, math.MaxInt64}) {
		n += s.anchors
	}
	return n
}

// resembled returns, in order, the stretches of an old file's content that a stretch of the new resembles.
func resembled(hits []Hit, within interval, old bounds) (merged []interval) {
	// What lies just beyond a streak's outermost anchors most likely matches too.
	const margin = 16 * anchorSpacing
	var stretches []interval
	for _, s := range streaks(hits, within) {
		before, after := min(margin, s.now.from-within.from), min(margin, within.to-s.now.to)
		stretches = append(stretches, interval{max(0, s.old.from-before-anchorSpacing), s.old.to + after + anchorSpacing})
	}
	slices.SortFunc(stretches, func(x, y interval) int { return cmp.Compare(x.from, y.from) })
	for _, s := range stretches {
		if n := len(merged) - 1; n >= 0 && s.from <= merged[n].to+int64(old.mergeGap) {
			merged[n].to = max(merged[n].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	// One that is short beside the window that must be sent for it is not worth that.
	merged = slices.DeleteFunc(merged, func(in interval) bool { return len(merged) > 1 && in.to-in.from < int64(old.window/8) })
	return merged[:min(len(merged), maxStretches)]
}
