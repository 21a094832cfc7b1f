package record

import (
	"math/rand/v2"
	"slices"

	"github.com/meshvault/meshvault/internal/format/cursor"
)

// Stamp tells apart clones that have the same Machine. A host keeps one in its cache for each dataset, and
// raises its Mark for each commit. A cache that finds a higher Mark of its own Line at the site has been copied or rolled back.
// It then forks: it starts a new Line. Only if the old Line goes on too are there two machines. journal/clones.md has the argument.
type Stamp struct {
	// Line is random, and zero in a snapshot that has no stamp.
	Line uint32 `cbor:"1,keyasint,omitzero"`
	Mark uint64 `cbor:"2,keyasint,omitzero"`
	// From is the Line that this one has forked from, or zero. FromMark is the highest Mark that From had reached.
	From     uint32 `cbor:"3,keyasint,omitzero"`
	FromMark uint64 `cbor:"4,keyasint,omitzero"`
	// Met is the last fork of Line that the cache has seen while it was up to date, or zero.
	Met uint32 `cbor:"5,keyasint,omitzero"`
	// System, unless zero, takes the place of the machine ID, since that has proved not to tell the machine from its clone.
	System uint32 `cbor:"6,keyasint,omitzero"`
}

// IsZero reports whether there is no stamp.
func (s Stamp) IsZero() bool { return s.Line == 0 }

// markStep bounds the step between two marks. It is random, so that clones which back up at the same time get different ones.
const markStep = 1 << 16

func newLine() uint32 { return max(1, rand.Uint32()) }

// Next returns the stamp for a machine's next commit, given the last ones that the site knows in the dataset.
func (s Stamp) Next(m Machine, known []Stamp) Stamp {
	if s.IsZero() {
		s.Line = newLine()
	}
	if reached := s.reached(known); reached > s.Mark {
		s = Stamp{Line: newLine(), From: s.Line, FromMark: reached, System: s.System}
	}
	if i := slices.IndexFunc(known, func(fork Stamp) bool { return fork.From == s.Line && fork.System != fork.Line }); i >= 0 {
		s.Met = known[i].Line
	}
	metByOriginal := slices.ContainsFunc(known, func(other Stamp) bool { return other.Line == s.From && other.Met == s.Line })
	if metByOriginal || s.Met != 0 && s.Identify(m).system() == 0 {
		s.System = s.Line
	}
	s.Mark += 1 + rand.Uint64N(markStep)
	return s
}

// reached returns the highest Mark that any cache is known to have had on the Line of s.
func (s Stamp) reached(known []Stamp) (mark uint64) {
	for _, other := range known {
		switch s.Line {
		case other.Line:
			mark = max(mark, other.Mark)
		case other.From:
			mark = max(mark, other.FromMark)
		}
	}
	return mark
}

// Identify returns the identity under which a machine with this stamp backs up.
func (s Stamp) Identify(m Machine) Machine {
	if s.System == 0 {
		return m
	}
	return NewMachine(s.System, m.firmware())
}

// Fork returns the Line if that is a fork, and otherwise zero. So two caches of one machine, such as root's and a user's, agree.
func (s Stamp) Fork() uint32 {
	if s.From == 0 {
		return 0
	}
	return s.Line
}

func (s *Stamp) read(c *cursor.Cursor) {
	readKeys(c, func(key uint64) {
		switch key {
		case 1:
			s.Line = c.Uint32()
		case 2:
			s.Mark = c.Uint64()
		case 3:
			s.From = c.Uint32()
		case 4:
			s.FromMark = c.Uint64()
		case 5:
			s.Met = c.Uint32()
		case 6:
			s.System = c.Uint32()
		default:
			c.Require(false)
		}
	})
}
