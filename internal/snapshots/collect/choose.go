package collect

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

const (
	// wastePercent is the garbage that may stay, as a share of the live data. Each point
	// less costs more copying than the last (journal/steady-collection.md). A site that needs room pays that.
	wastePercent, tightPercent = 15, 4
	// cheapCopy is how much is copied to leave no garbage at all, as a small store can. A busy
	// site leaves that for later: its backups would have to store again what they need of those packs.
	cheapCopy = 64 << 20
	// Packs under smallPack are merged, unless they have manyChunks. Each of those would
	// cost a lookup to move, and together they outweigh the pack's row many times.
	smallPack, manyChunks = 1 << 20, 1024

	// An order names packs that reach at most these totals, or else one pack.
	orderPacks, orderChunks, orderBytes = 256, 1 << 17, 64 << 20
	// anyBytes is for an order that copies nothing.
	anyBytes = math.MaxUint64
)

// candidate is the little that the leader keeps of a pack that it may choose: 24 bytes.
type candidate struct {
	_    struct{} `cbor:",toarray"`
	Pack packtable.Number
	// These are as in a weight, or as high as fits.
	Size, Dead, Growth uint32
	Chunks             uint16
	Traits             trait
}

type trait uint8

const (
	isUnused trait = 1 << iota
	isMergeable
	isCondemned
)

func (w weight) candidate() candidate {
	c := candidate{Pack: w.Pack, Size: w.Size, Dead: w.Dead, Growth: uint32(min(w.growth, math.MaxUint32)), Chunks: uint16(min(w.Chunks, math.MaxUint16))}
	if w.Unused {
		c.Traits |= isUnused
	}
	if w.mergeable() {
		c.Traits |= isMergeable
	}
	if w.Condemned != 0 {
		c.Traits |= isCondemned
	}
	return c
}

// mergeable leaves out packs of patches, which are small by nature, and the packs that they depend on.
func (w weight) mergeable() bool {
	return miniature.Enlarge(uint64(w.Size)) < smallPack && w.Chunks < manyChunks && w.Dependencies == nil && w.lastDependent == 0
}

func (c candidate) has(oneOf trait) bool { return c.Traits&oneOf != 0 }

// reaches reports whether the chooser must see a pack, if it empties none for garbage below that level.
func (c candidate) reaches(level int) bool {
	return c.Dead > 0 && levelOf(c.Dead, c.Size) >= level || c.has(isMergeable|isCondemned)
}

func byNumber(a, b candidate) int { return cmp.Compare(a.Pack, b.Pack) }

// placeOf finds pack n among candidates that are in the order of their numbers.
func placeOf(packs []candidate, n packtable.Number) (int, bool) {
	return slices.BinarySearchFunc(packs, candidate{Pack: n}, byNumber)
}

// chooser chooses which packs to empty.
type chooser struct {
	// waste is that of the census, and allowed how much of it may stay.
	waste, allowed uint64
	// room is how much patches may grow. A pack of them is stored again in one go, so
	// it needs room for all the chosen packs that it depends on before any is dropped.
	room uint64
	// stays has the packs whose live data is not to be copied.
	stays map[packtable.Number]bool

	// cramped says that some packs had to wait for the room that this collection makes.
	cramped bool
	// crowded says that one of those that stay was worth emptying.
	crowded bool
}

// choose returns the packs to empty, in the memory of candidates, and the condemned ones that are not worth it.
func (l *chooser) choose(candidates []candidate) (chosen, pardoned []candidate) {
	slices.SortFunc(candidates, func(a, b candidate) int { // the emptiest first
		return cmp.Or(cmp.Compare(uint64(b.Dead)*uint64(a.Size), uint64(a.Dead)*uint64(b.Size)), byNumber(a, b))
	})
	var small []candidate
	waste, copied, grown := l.waste, uint64(0), uint64(0)
	isWorthwhile := func(c candidate) bool { return c.Dead > 0 && (2*uint64(c.Dead) >= uint64(c.Size) || waste > l.allowed) }
	passOver := func(c candidate) {
		if c.has(isCondemned) {
			pardoned = append(pardoned, c)
		}
	}
	for _, c := range candidates {
		if l.stays[c.Pack] && !c.has(isUnused) { // No other pack is copied to make up for it.
			l.crowded = l.crowded || isWorthwhile(c)
			waste -= uint64(c.Dead)
		}
	}
	chosen = candidates[:0]
	for _, c := range candidates {
		worthwhile, growth := isWorthwhile(c), uint64(c.Growth)
		switch {
		case l.stays[c.Pack] && !c.has(isUnused):
			passOver(c)
		case worthwhile && min(grown, growth) > 0 && grown+growth > l.room:
			passOver(c)
			l.cramped = true
		case worthwhile:
			chosen, waste, copied, grown = append(chosen, c), waste-uint64(c.Dead), copied+uint64(c.Size-c.Dead), grown+growth
		case c.has(isMergeable):
			small = append(small, c)
		default:
			passOver(c)
		}
	}
	if len(small) == 1 && copied == 0 { // One small pack has nothing to merge with.
		passOver(small[0])
		small = nil
	}
	return append(chosen, small...), pardoned
}

// withDependents adds to chosen the packs that depend on them, which must go first.
func withDependents(r kv.Reader, chosen []candidate) []candidate {
	slices.SortFunc(chosen, byNumber)
	bases, added := chosen, map[packtable.Number]bool{}
	for _, base := range bases {
		for n := range packtable.Dependents(r, base.Pack) {
			if _, taken := placeOf(bases, n); !taken && !added[n] {
				added[n] = true
				chosen = append(chosen, weightOf(packtable.Get(r, n)).candidate())
			}
		}
	}
	return chosen
}

// orders cuts a run of packs into the work of one order each.
func orders(packs iter.Seq[weight], mostBytes uint64) iter.Seq[[]packtable.Number] {
	return func(yield func([]packtable.Number) bool) {
		var numbers []packtable.Number
		var chunks, bytes uint64
		for w := range packs {
			chunks, bytes = chunks+uint64(w.Chunks), bytes+w.live()
			if len(numbers) == orderPacks || len(numbers) > 0 && (chunks > orderChunks || bytes > mostBytes) {
				if !yield(numbers) {
					return
				}
				numbers, chunks, bytes = nil, uint64(w.Chunks), w.live()
			}
			numbers = append(numbers, w.Pack)
		}
		if len(numbers) > 0 {
			yield(numbers)
		}
	}
}

func numbersOf(packs []candidate) []packtable.Number {
	numbers := make([]packtable.Number, len(packs))
	for i, w := range packs {
		numbers[i] = w.Pack
	}
	return numbers
}
