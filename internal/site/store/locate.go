package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// Locator finds the packs that hold chunks. It checks the index's answers against the pack table.
type Locator struct {
	group  *consensus.Group
	roster *roster.Roster
	index  *index.Index
	table  *Table
	health *Health

	places places
	wanted chan chunk.Name
}

// State says how safely the site holds a chunk.
type State uint8

// The states, from worst to best.
const (
	// Absent: no pack has the chunk.
	Absent State = iota
	// Weak: only packs that are condemned or have no spare have it, or that depend
	// on such. It can be read unless more nodes are down than parity covers.
	Weak
	// Durable: it would survive the loss of any one more node.
	Durable
)

func (s State) String() string { return [...]string{"absent", "weak", "durable"}[s] }

// Presence is what the site knows of a chunk.
type Presence struct {
	State State
	// Size is the chunk's plain size, unless it is Absent.
	Size uint32
	// Pack holds the copy that State describes.
	Pack packtable.Number
}

// Have reports how safely the site holds each chunk. The answer is exact as of
// position after, or a later one. With zero it waits for nothing, and may call
// a chunk Absent that was stored a moment ago. See also ConclusiveReader.
func (lc *Locator) Have(ctx context.Context, names []chunk.Name, after consensus.Position) ([]Presence, error) {
	return lc.have(ctx, names, after, noProof)
}

func (lc *Locator) have(ctx context.Context, names []chunk.Name, after consensus.Position, asked proof) ([]Presence, error) {
	if err := lc.group.Wait(ctx, after); err != nil {
		return nil, err
	}
	found, err := lc.locateAny(ctx, names, after > 0, asked)
	if err != nil {
		return nil, err
	}
	return found.judge(lc.steadyView(ctx, found)), nil
}

// steadyView returns the nodes by which to judge packs. Weak has the caller
// store a chunk again, so it is worth being sure of.
func (lc *Locator) steadyView(ctx context.Context, found located) *roster.View {
	enough := func(v *roster.View) bool {
		for _, p := range found.packs {
			if p != nil && v.Spares(p) < 1 {
				return false
			}
		}
		return true
	}
	if v := lc.roster.View(); enough(v) {
		return v
	}
	return lc.health.Steady(ctx, enough)
}

// located is what the index said of some names, and the table of its packs.
type located struct {
	copies [][]index.Location
	// packs also has those that they depend on. It has nil for a pack that is not in the table.
	packs map[packtable.Number]*packtable.Pack
}

func (l located) judge(v *roster.View) []Presence {
	states := make(map[packtable.Number]State, len(l.packs))
	for n, p := range l.packs {
		states[n] = stateOf(v, p, l.packs)
	}
	presence := make([]Presence, len(l.copies))
	for i, copies := range l.copies {
		for _, c := range copies {
			if state := states[c.Pack]; state > presence[i].State {
				presence[i] = Presence{State: state, Size: c.Size, Pack: c.Pack}
			}
		}
	}
	return presence
}

// stateOf judges a pack by the weakest of itself and those that it depends on, which are in rows.
func stateOf(v *roster.View, p *packtable.Pack, rows map[packtable.Number]*packtable.Pack) State {
	switch {
	case p == nil:
		return Absent
	case p.Condemned != 0 || v.Spares(p) < 1:
		return Weak
	}
	for _, l := range p.Dependencies {
		if stateOf(v, rows[l.Pack], rows) != Durable {
			return Weak
		}
	}
	return Durable
}

// StateOf says how safely pack n holds its chunks.
func StateOf(r kv.Reader, v *roster.View, n packtable.Number) State {
	l := located{packs: map[packtable.Number]*packtable.Pack{}}
	return stateOf(v, l.load(r, n), l.packs)
}

// load returns the row of pack n, and puts it in packs with those that it depends on.
func (l located) load(r kv.Reader, n packtable.Number) *packtable.Pack {
	p, known := l.packs[n]
	if !known {
		if p = packtable.Get(r, n); p != nil {
			for _, dependency := range p.Dependencies {
				l.load(r, dependency.Pack)
			}
		}
		l.packs[n] = p
	}
	return p
}

// locate looks names up and checks the answer against the table. If exact, a
// name without a live copy had none at some moment during the call. With
// noProof, that leaves aside the packs that are beyond parity.
func (lc *Locator) locate(ctx context.Context, names []chunk.Name, exact bool, asked proof) (located, error) {
	return lc.locateEnough(ctx, names, exact, asked, nil)
}

// anyDurable returns a test of whether one of a chunk's copies is Durable and, with whole, no patch. No other copy could be better.
func (lc *Locator) anyDurable(whole bool) func([]index.Location) bool {
	return func(copies []index.Location) (durable bool) {
		v := lc.roster.View()
		lc.group.Look(func(r kv.Reader) {
			durable = slices.ContainsFunc(copies, func(c index.Location) bool {
				return StateOf(r, v, c.Pack) == Durable && (!whole || packtable.Get(r, c.Pack).Dependencies == nil)
			})
		})
		return durable
	}
}

// locateEnough is locate, but takes from an incomplete index the copies that enough accepts.
func (lc *Locator) locateEnough(ctx context.Context, names []chunk.Name, exact bool, asked proof, enough func([]index.Location) bool) (located, error) {
	lookUp := func(ctx context.Context, names []chunk.Name, upTo packtable.Number) ([][]index.Location, error) {
		return lc.index.LookupReadable(ctx, names, upTo, enough)
	}
	for complete := false; ; {
		var before, after packtable.Summary
		if exact {
			if before = lc.table.Summary(); before.Packs == 0 {
				return located{copies: make([][]index.Location, len(names))}, nil
			}
		}
		copies, err := lookUp(ctx, names, before.Last)
		if err != nil {
			return located{}, err
		}
		l := located{copies: copies, packs: map[packtable.Number]*packtable.Pack{}}
		lc.group.View(func(r kv.Reader, _ consensus.Position) {
			after = packtable.Summarize(r)
			l.resolve(r)
		})
		if exact && !complete && asked != noProof && l.lacksAny() {
			lookUp, complete = lc.index.Lookup, true
			continue
		}
		if !exact || !l.overtaken(before, after) {
			return l, nil
		}
		if _, err := lc.group.Barrier(ctx); err != nil {
			return located{}, err
		}
	}
}

func (l located) resolve(r kv.Reader) {
	for _, copies := range l.copies {
		for _, c := range copies {
			l.load(r, c.Pack)
		}
	}
}

// lacksAny reports whether some name has no copy in the table.
func (l located) lacksAny() bool {
	return slices.ContainsFunc(l.copies, func(copies []index.Location) bool { return !l.hasLive(copies) })
}

func (l located) hasLive(copies []index.Location) bool {
	return slices.ContainsFunc(copies, func(c index.Location) bool { return l.packs[c.Pack] != nil })
}

// overtaken reports whether a chunk may have moved between the index's answer
// and the table's: its old pack dropped here, or its new one not added here yet.
func (l located) overtaken(before, after packtable.Summary) bool {
	for _, copies := range l.copies {
		moved := false
		for _, c := range copies {
			moved = moved || c.Pack > after.Last || before.DroppedChunks != after.DroppedChunks
		}
		if moved && !l.hasLive(copies) {
			return true
		}
	}
	return false
}
