package record

import (
	"math/rand/v2"
	"slices"

	"github.com/meshvault/meshvault/internal/format/cursor"
)

// Stamp tells apart clones that have the same Machine. A host keeps one in its cache for each dataset, and
// raises its Mark for each commit. A cache that finds a higher Mark of its own Line at the site has been copied or rolled back.
// It then forks: it starts a new Line. Only if the old Line goes on too are there two machines, and both then take a new Salt.
// So the past that they share is of neither. journal/clones.md has the argument.
type Stamp struct {
	// Line is random, and zero in a snapshot that has no stamp.
	Line uint32 `cbor:"1,keyasint,omitzero"`
	Mark uint64 `cbor:"2,keyasint,omitzero"`
	// From is the Line that this one has forked from, until that is known to go on. FromMark is the highest Mark that From had reached.
	From     uint32 `cbor:"3,keyasint,omitzero"`
	FromMark uint64 `cbor:"4,keyasint,omitzero"`
	// Salt is mixed into the machine ID, which has proved not to tell the machine from its clone.
	Salt uint32 `cbor:"5,keyasint,omitzero"`
}

// KnownStamps is what a site knows of a dataset's stamps.
type KnownStamps struct {
	// Latest has the last stamp of each line that has backed up since the asker, the newest first.
	Latest []Stamp `cbor:",omitzero"`
	// Salt is that of the newest unexpired snapshot that has one, or zero. Cloned is the dataset's, if there is a Salt.
	Salt   uint32 `cbor:",omitzero"`
	Cloned bool   `cbor:",omitzero"`
}

// IsZero reports whether there is no stamp.
func (s Stamp) IsZero() bool { return s.Line == 0 }

// markStep bounds the step between two marks. It is random, so that clones which back up at the same time get different ones.
const markStep = 1 << 16

func randomNumber() uint32 { return max(1, rand.Uint32()) }

// Next returns the stamp for a cache's next commit.
func (s Stamp) Next(known KnownStamps) Stamp {
	if s.IsZero() { // It continues the dataset's only machine, or else can't tell which it is.
		if s = (Stamp{Line: randomNumber(), Salt: known.Salt}); known.Cloned {
			s.Salt = randomNumber()
		}
	}
	if reached := s.reached(known.Latest); reached > s.Mark {
		s = Stamp{Line: randomNumber(), From: s.Line, FromMark: reached, Salt: s.Salt}
	}
	hasFork := slices.ContainsFunc(known.Latest, func(fork Stamp) bool { return fork.From == s.Line && fork.Salt == s.Salt })
	originGoesOn := slices.ContainsFunc(known.Latest, func(origin Stamp) bool { return origin.Line == s.From && origin.Salt != s.Salt })
	if hasFork || originGoesOn {
		s.From, s.FromMark, s.Salt = 0, 0, randomNumber()
	}
	s.Mark += 1 + rand.Uint64N(markStep)
	return s
}

// Apart returns the stamp for a copy of the cache that is known to be a copy, since it is in another folder or on another machine.
func (s Stamp) Apart() Stamp { return Stamp{Line: randomNumber(), Salt: s.Salt} }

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
func (s Stamp) Identify(m Machine) Machine { return NewMachine(m.system()^s.Salt, m.firmware()) }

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
			s.Salt = c.Uint32()
		default:
			c.Require(false)
		}
	})
}
