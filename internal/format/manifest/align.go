package manifest

import (
	"context"
	"slices"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// MaxLike is the most delta bases that are suggested for one chunk.
const MaxLike = 4

// alignWindow is how many old extents, about 2 GiB, an Aligner that reads as
// it goes keeps on each side of its position.
const alignWindow = 1 << 15

// Aligner follows a new version of a file along the old one, and names the old
// chunks that each new chunk overlaps. It needs the bytes of neither.
type Aligner struct {
	old []Extent
	// ends[i] is the offset at which old[i] ends.
	ends   []int64
	byName map[chunk.Name]int
	byCut  map[uint32][]int

	// expected is the old offset that the next new extent should start at.
	expected int64
	// offset is where that extent starts in the new file, and first where the first did.
	offset, first int64
	// guessed is how many bytes have passed since expected was last confirmed.
	guessed int64
	// unproven is the same, but a Cut that the old file has in many places proves nothing unless it
	// comes close to where it was expected twice in a row. inStep says that the last one did.
	unproven int64
	inStep   bool

	// places are those of the latest suggestions.
	places []int

	// more reads old extents from an offset on, and says where they start. It is nil once there are none.
	more func(offset int64) (start int64, extents []Extent)
}

// NewAligner returns an Aligner over all the extents of an old file.
func NewAligner(old []Extent) *Aligner {
	a := &Aligner{}
	a.index(0, old)
	return a
}

// AlignWith returns an Aligner over the file old, which may be nil. It reads
// old's extents as it advances, in bounded memory. If some can't be read, the
// rest of the file gets no suggestions.
func AlignWith(ctx context.Context, src chunk.Source, old *Entry) *Aligner {
	if old == nil || old.Type != File {
		return &Aligner{}
	}
	return AlignWithin(ctx, src, old, 0, old.Size, 0)
}

// AlignWithin is AlignWith for size bytes of the new file, which are expected at an
// offset in the file old. It reads only the old extents that are within reach of those.
func AlignWithin(ctx context.Context, src chunk.Source, old *Entry, offset, size, reach uint64) *Aligner {
	a := &Aligner{first: int64(offset), offset: int64(offset), expected: int64(offset)}
	if old.Tree.IsZero() {
		a.index(0, old.Extents)
		return a
	}
	a.more = func(from int64) (start int64, extents []Extent) {
		for span, err := range Extents(ctx, src, old, max(uint64(from), offset-min(offset, reach)), min(old.Size, offset+size+reach)) {
			if err != nil || len(extents) == 2*alignWindow {
				break
			}
			if extents = append(extents, span.Extent); len(extents) == 1 {
				start = int64(span.Offset)
			}
		}
		return start, extents
	}
	return a
}

func (a *Aligner) index(start int64, old []Extent) {
	a.old, a.ends = old, make([]int64, len(old))
	a.byName, a.byCut = make(map[chunk.Name]int, len(old)), make(map[uint32][]int, len(old))
	for i, x := range old {
		start += int64(x.Size)
		a.ends[i] = start
		if !x.Hole() {
			a.byName[x.Name] = i
			a.byCut[x.Cut] = append(a.byCut[x.Cut], i)
		}
	}
}

// slide reads more old extents when the position nears the end of those held.
func (a *Aligner) slide() {
	at := a.at(a.expected)
	if a.more == nil || len(a.old)-at >= alignWindow {
		return
	}
	keep := max(0, at-alignWindow)
	start, more := a.more(a.start(len(a.old)))
	if len(a.old) > 0 {
		start = a.start(keep)
	}
	if len(more) < 2*alignWindow {
		a.more = nil
	}
	a.index(start, append(a.old[keep:len(a.old):len(a.old)], more...))
}

// at returns the index of the old extent that holds offset.
func (a *Aligner) at(offset int64) int {
	return sort.Search(len(a.ends), func(i int) bool { return a.ends[i] > offset })
}

// start returns the offset of old[i]. i may be one past the end.
func (a *Aligner) start(i int) int64 {
	switch {
	case i > 0:
		return a.ends[i-1]
	case len(a.old) > 0:
		return a.ends[0] - int64(a.old[0].Size)
	}
	return 0
}

// Align must be given every extent of the new file in order, unchanged ones
// and holes too. It says that the old file holds the same chunk, or else names
// up to MaxLike old chunks that it overlaps, in file order.
func (a *Aligner) Align(next Extent) (like []chunk.Name, held bool) {
	a.slide()
	places, held := a.place(next)
	a.places = places
	for _, i := range places {
		like = append(like, a.old[i].Name)
	}
	return like, held
}

// Span returns the offsets in the old file between which the latest suggestions lie.
func (a *Aligner) Span() (from, to uint64) {
	if len(a.places) == 0 {
		return 0, 0
	}
	return uint64(a.start(slices.Min(a.places))), uint64(a.ends[slices.Max(a.places)])
}

// Adrift reports that the latest suggestions went by offset alone: the files have
// shared no boundary between chunks for long, or none yet though the old one has some.
func (a *Aligner) Adrift() bool {
	const long = 1 << 20
	return a.unproven > long && len(a.old) > 0 || a.unproven == a.offset-a.first && len(a.old) > 1
}

func (a *Aligner) place(next Extent) (places []int, held bool) {
	size := int64(next.Size)
	from, to := a.expected, a.expected+size
	a.offset += size
	if next.Hole() {
		a.expected = to
		return nil, false
	}
	i, found := a.nearestCut(next.Cut, to)
	const common, little = 4, 256
	wasInStep := a.inStep
	a.inStep = found && distance(a.ends[i], to) <= little
	a.unproven += size
	if same, ok := a.byName[next.Name]; ok && a.old[same].Size == next.Size {
		if found && a.old[i].Name == next.Name {
			same = i // the nearest of several copies
		}
		a.expected, a.guessed, a.unproven, a.inStep = a.ends[same], 0, 0, true
		return nil, true
	}

	// The longer the position has been a guess, the further it may have drifted.
	slack := min(a.guessed/16, size/2)
	switch near := found && distance(a.ends[i], to) <= size+a.guessed; {
	case near && a.guessed == 0 && from < a.ends[i]:
		places = a.overlap(nil, from, a.ends[i], MaxLike)
	case near:
		places = a.overlap(nil, a.ends[i]-size-slack, a.ends[i], MaxLike)
	case found && len(a.byCut[next.Cut]) == 1:
		// Something large was inserted, deleted or moved, in or before this chunk.
		places = a.overlap(nil, from, to, MaxLike/2)
		places = a.overlap(places, a.ends[i]-size, a.ends[i], MaxLike/2)
		sort.Ints(places)
	default:
		a.expected, a.guessed = to, a.guessed+size
		return a.overlap(nil, from-slack, to+slack, MaxLike), false
	}
	a.expected, a.guessed = a.ends[i], 0
	if len(a.byCut[next.Cut]) < common || a.inStep && wasInStep {
		a.unproven = 0
	}
	return places, false
}

// nearestCut finds the old extent with this Cut that ends nearest to end, or
// at the very offset of the new one, as in a file that is updated in place.
func (a *Aligner) nearestCut(cut uint32, end int64) (int, bool) {
	if i := a.at(a.offset - 1); i < len(a.old) && a.ends[i] == a.offset && a.old[i].Cut == cut && !a.old[i].Hole() {
		return i, true
	}
	same := a.byCut[cut]
	if len(same) == 0 {
		return 0, false
	}
	k := sort.Search(len(same)-1, func(k int) bool { return a.ends[same[k]] >= end })
	if k > 0 && distance(a.ends[same[k-1]], end) < distance(a.ends[same[k]], end) {
		k--
	}
	return same[k], true
}

// overlap adds to places up to limit old chunks that lie between two offsets.
func (a *Aligner) overlap(places []int, from, to int64, limit int) []int {
	for i := a.at(from); i < len(a.old) && a.start(i) < to && limit > 0; i++ {
		if !a.old[i].Hole() && !slices.Contains(places, i) {
			places = append(places, i)
			limit--
		}
	}
	return places
}

func distance(a, b int64) int64 { return max(a-b, b-a) }
