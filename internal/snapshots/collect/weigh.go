package collect

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
)

const (
	// mostStates bounds the packs whose states a ranking remembers.
	mostStates = 1 << 19
	// aloneFrom is the size from which a chunk that opens a block has it to itself.
	aloneFrom = 32 << 10
)

// weight is how much of a pack is worth keeping.
type weight struct {
	Pack packtable.Number
	// Size is the pack's bytes, and Dead those of them that hold garbage or
	// duplicates. Stored is its bytes on all disks.
	Size, Dead, Stored, Chunks uint32
	Added, Condemned           consensus.Position
	// Unused says that no snapshot refers to any of its chunks.
	Unused bool
	// Plain is the size of all its chunks.
	Plain uint64
	// Dependencies is set for a pack of patches.
	Dependencies []packtable.Dependency

	// trash is the bytes that only the trash needs, and onlyTrash says that nothing else needs the pack.
	trash     uint32
	onlyTrash bool
	// referenced says that snapshots refer to all its chunks, so that its only garbage is duplicates.
	referenced bool
	// lastDependent is the newest pack that depends on it.
	lastDependent packtable.Number
	// user is a host that uses it, or zero.
	user packtable.Host
	// growth is what emptying it would add to the patches that depend on it.
	growth uint64
	// marked is the Marked of its verdict, if it has one.
	marked consensus.Position
}

// weightOf returns what its row says of a pack.
func weightOf(p *packtable.Pack) weight {
	return weight{Pack: p.Number, Size: p.Size, Stored: uint32(p.Stored()), Chunks: p.Chunks, Added: p.Added, Condemned: p.Condemned, Dependencies: p.Dependencies}
}

func (w weight) live() uint64 { return uint64(w.Size - w.Dead) }

// onDisks returns what so many of the pack's bytes take on all disks.
func (w weight) onDisks(bytes uint32) uint64 {
	return uint64(w.Stored) * uint64(bytes) / uint64(w.Size)
}

// garbage returns what emptying the pack would give back to the disks.
func (w weight) garbage() uint64 { return w.onDisks(w.Dead) }

// withoutTrash returns the weight that the pack will have once the trash has been freed.
func (w weight) withoutTrash() weight {
	w.Dead, w.Unused = w.Dead+w.trash, w.onlyTrash
	return w
}

// fate is what becomes of one copy of a chunk if its pack is emptied.
type fate uint8

const (
	dead      fate = iota
	duplicate      // live, and another pack's copy is the one to keep
	needed
)

// outranks reports whether pack a's copy of a chunk is kept rather than pack
// b's: it is if only b is Weak, and otherwise if it is older.
func outranks(state func(packtable.Number) store.State, a, b packtable.Number) bool {
	if a == b {
		return false
	}
	switch sa, sb := state(a), state(b); {
	case sa == store.Absent || sb == store.Absent:
		return false
	case sa != sb:
		return sa > sb
	}
	return a < b
}

// ranking returns the test for whether a pack's copy of a live chunk is a duplicate. It is for one goroutine.
func (c *Collector) ranking() func(home packtable.Number, copies []index.Location) bool {
	v, states := c.Store.Roster.View(), map[packtable.Number]store.State{}
	state := func(n packtable.Number) store.State {
		if _, judged := states[n]; !judged {
			if len(states) == mostStates {
				clear(states)
			}
			c.Group.Look(func(r kv.Reader) { states[n] = store.StateOf(r, v, n) })
		}
		return states[n]
	}
	return func(home packtable.Number, copies []index.Location) bool {
		return slices.ContainsFunc(copies, func(c index.Location) bool { return outranks(state, c.Pack, home) })
	}
}

// split is an amount, and how much of it nothing needs or only the trash does.
type split struct {
	All, Dead, Trash float32
}

func (s *split) add(more split) {
	s.All, s.Dead, s.Trash = s.All+more.All, s.Dead+more.Dead, s.Trash+more.Trash
}

func splitOf(amount uint32, m mark) split {
	s := split{All: float32(amount)}
	switch m {
	case unmarked:
		s.Dead = s.All
	case trashed:
		s.Trash = s.All
	}
	return s
}

// tally is what some partitions of the index say of one pack. A node holds one for every pack of its range, so it is small and only about right.
type tally struct {
	// Alone is the stored bytes of the chunks that have a block each, and Shared the plain bytes of the others.
	Alone, Shared split
	Plain         float32
	Chunks        uint32
	// Highest is the highest mark of any chunk, duplicates included.
	Highest mark
	// Unmarked says that some chunk has no mark.
	Unmarked bool
}

func (t *tally) add(more *tally) {
	t.Alone.add(more.Alone)
	t.Shared.add(more.Shared)
	t.Plain, t.Chunks, t.Highest = t.Plain+more.Plain, t.Chunks+more.Chunks, max(t.Highest, more.Highest)
	t.Unmarked = t.Unmarked || more.Unmarked
}

func (t *tally) count(c index.Location, m mark, isDuplicate bool) {
	t.Plain, t.Chunks, t.Highest = t.Plain+float32(c.Size), t.Chunks+1, max(t.Highest, m)
	t.Unmarked = t.Unmarked || m == unmarked
	if isDuplicate {
		m = unmarked
	}
	if c.Ordinal == 0 && c.Size >= aloneFrom {
		t.Alone.add(splitOf(c.Frame.Length, m))
	} else {
		t.Shared.add(splitOf(c.Size+1, m))
	}
}

// weigh shares the blocks that hold several chunks among those by their plain sizes, and the trailer among all.
func (t *tally) weigh(p *packtable.Pack) weight {
	// The index has one entry for a chunk that the pack holds twice, as when two hosts sent it at once.
	distinct := min(float64(t.Chunks)/float64(p.Chunks), 1)
	blocks, alone := float64(p.Trailer), float64(t.Alone.All)
	var shared float64
	if t.Shared.All > 0 {
		shared = max(blocks-alone, 0) * distinct
	}
	bytesOf := func(ofAlone, ofShared float32) float64 {
		return (float64(ofAlone) + shared*float64(ofShared)/float64(max(t.Shared.All, 1))) / blocks * float64(p.Size)
	}
	w := weightOf(p)
	w.Plain, w.Unused, w.onlyTrash, w.referenced = uint64(max(t.Plain, 1)), t.Highest == unmarked, t.Highest != kept, !t.Unmarked
	gone := bytesOf(t.Alone.Dead, t.Shared.Dead)
	if distinct < 1 {
		gone += max(blocks-alone-shared, 1) / blocks * float64(p.Size)
	}
	w.Dead = uint32(min(gone, float64(p.Size)))
	if w.Unused {
		w.Dead = p.Size
	}
	w.trash = uint32(min(bytesOf(t.Alone.Trash, t.Shared.Trash), float64(p.Size-w.Dead)))
	return w
}
