package schedule

import (
	"encoding/binary"
	"iter"
	"maps"
	"math"
)

// maxMarks is about the most names that are remembered, or compared at one time.
const maxMarks = 1 << 15

// marks yields a sample of the segment's chunks: the first eight bytes of each name, if those are at most limit.
// So a chunk that is in several segments is in the sample of each, or of none.
func (seg *Segment) marks(limit uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if seg.leastMark > limit {
			return
		}
		least := uint64(math.MaxUint64)
		for i := range seg.Segment.Names {
			mark := binary.BigEndian.Uint64(seg.Segment.Names[i][:])
			if least = min(least, mark); mark <= limit && !yield(mark) {
				return
			}
		}
		seg.leastMark = least
	}
}

// sightings is a sample of the chunks that have arrived. The queue names a chunk once for each snapshot that lacked it.
type sightings struct {
	marks set[uint64]
	// halved counts the times that the sample was thinned.
	halved uint
}

func (s *sightings) limit() uint64 { return math.MaxUint64 >> s.halved }

// add returns the share of a segment's chunks that were new, if any is in the sample.
func (s *sightings) add(seg *Segment) (novel ratio) {
	if s.marks == nil {
		s.marks = set[uint64]{}
	}
	novel = s.compare(seg, s.limit(), s.marks)
	if len(s.marks) > maxMarks {
		s.halved++
		maps.DeleteFunc(s.marks, func(mark uint64, _ struct{}) bool { return mark > s.limit() })
	}
	return novel
}

// compare counts the segment's marks that have neither arrived nor are among the others, and adds them to those.
func (s *sightings) compare(seg *Segment, limit uint64, others set[uint64]) (novel ratio) {
	for mark := range seg.marks(min(limit, s.limit())) {
		_, arrived := s.marks[mark]
		if _, repeated := others[mark]; !arrived && !repeated {
			others[mark] = struct{}{}
			novel.part++
		}
		novel.whole++
	}
	return novel
}

// ratio is one until it has a whole.
type ratio struct{ part, whole float64 }

func (r *ratio) add(part, whole float64) { r.part, r.whole = r.part+part, r.whole+whole }

func (r *ratio) value() float64 {
	if r.whole == 0 {
		return 1
	}
	return r.part / r.whole
}
