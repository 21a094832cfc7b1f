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
	// mostCandidates bounds the packs that one collection empties, and so the leader's memory.
	mostCandidates = 1 << 19

	// An order names packs that reach at most these totals, or else one pack.
	orderPacks, orderChunks, orderBytes = 256, 1 << 17, 64 << 20
	// anyBytes is for an order that copies nothing.
	anyBytes = math.MaxUint64
)

// chooser gathers the weights of a site's packs, and chooses which to empty.
type chooser struct {
	live, waste uint64
	// garbage is what the waste takes on all disks.
	garbage    uint64
	candidates []weight
	// most is mostCandidates, unless a test has set it.
	most int
	// overflowed says that some candidates had to be left for the next collection.
	overflowed bool
	// claims has, for a pack that live patches depend on, the plain bytes that they copy from it.
	claims map[packtable.Number]uint64
	// room is how much patches may grow. A pack of them is stored again in one go, so
	// it needs room for all the chosen packs that it depends on before any is dropped.
	room uint64
	// cramped says that some packs had to wait for the room that this collection makes.
	cramped bool
	// busy says that hosts or other sites are at work.
	busy bool
	// percent is the garbage that may stay, as a share of the live data.
	percent uint64
	// beside is the live data in the packs that have garbage.
	beside uint64
	// stays has the packs whose live data is not to be copied.
	stays map[packtable.Number]bool
	// crowded says that one of those was worth emptying.
	crowded bool
}

// claim notes what a pack of patches needs of others. It must come before their add.
func (l *chooser) claim(w weight) {
	if l.claims == nil {
		l.claims = map[packtable.Number]uint64{}
	}
	for _, dependency := range w.Dependencies {
		if !w.Unused {
			l.claims[dependency.Pack] += 1 + uint64(dependency.Bytes)*w.live()/uint64(w.Size)
		}
	}
}

// discount takes off a pack's garbage what the patches that depend on it would
// grow by if it were emptied, since they would then be stored whole.
func (l *chooser) discount(w weight) weight {
	if claim := l.claims[w.Pack]; claim > 0 {
		growth := float64(claim) * float64(w.Size) / float64(w.Plain)
		w.Dead, w.Unused, w.growth = uint32(max(0, float64(w.Dead)-growth)), false, uint64(growth)
		delete(l.claims, w.Pack)
	}
	return w
}

func (l *chooser) add(w weight) {
	l.live, l.waste = l.live+w.live(), l.waste+uint64(w.Dead)
	if w.Dead > 0 {
		l.beside, l.garbage = l.beside+w.live(), l.garbage+w.garbage()
	}
	if w.Dead > 0 || w.mergeable() || w.Condemned != 0 {
		l.candidates = append(l.candidates, w)
		if len(l.candidates) == 2*l.limit() {
			l.trim()
		}
	}
}

// mergeable leaves out packs of patches, which are small by nature, and the packs that they depend on.
func (w weight) mergeable() bool {
	return miniature.Enlarge(uint64(w.Size)) < smallPack && w.Chunks < manyChunks && w.Dependencies == nil && w.lastDependent == 0
}

// trim puts the emptiest packs first, and forgets those that are too many.
func (l *chooser) trim() {
	slices.SortFunc(l.candidates, func(a, b weight) int {
		return cmp.Or(cmp.Compare(uint64(b.Dead)*uint64(a.Size), uint64(a.Dead)*uint64(b.Size)), cmp.Compare(a.Pack, b.Pack))
	})
	if len(l.candidates) > l.limit() {
		l.candidates, l.overflowed = l.candidates[:l.limit()], true
	}
}

func (l *chooser) limit() int { return cmp.Or(l.most, mostCandidates) }

// allowed returns how much garbage may stay.
func (l *chooser) allowed() uint64 {
	if !l.busy && miniature.Enlarge(l.beside) <= cheapCopy {
		return 0
	}
	return l.live * l.percent / 100
}

// choose returns the packs to empty, and the condemned ones that are not worth it.
func (l *chooser) choose() (chosen, pardoned []weight) {
	l.trim()
	var small, passedOver []weight
	waste, copied, grown := l.waste, uint64(0), uint64(0)
	allowed := l.allowed()
	isWorthwhile := func(w weight) bool { return w.Dead > 0 && (w.Dead >= w.Size/2 || waste > allowed) }
	for _, w := range l.candidates {
		if l.stays[w.Pack] && !w.Unused { // No other pack is copied to make up for it.
			l.crowded = l.crowded || isWorthwhile(w)
			waste -= uint64(w.Dead)
		}
	}
	for _, w := range l.candidates {
		worthwhile := isWorthwhile(w)
		switch {
		case l.stays[w.Pack] && !w.Unused:
			passedOver = append(passedOver, w)
		case worthwhile && min(grown, w.growth) > 0 && grown+w.growth > l.room:
			passedOver = append(passedOver, w)
			l.cramped = true
		case worthwhile:
			chosen, waste, copied, grown = append(chosen, w), waste-uint64(w.Dead), copied+w.live(), grown+w.growth
		case w.mergeable():
			small = append(small, w)
		default:
			passedOver = append(passedOver, w)
		}
	}
	if len(small) > 1 || copied > 0 {
		chosen = append(chosen, small...)
	} else { // One small pack has nothing to merge with.
		passedOver = append(passedOver, small...)
	}
	return chosen, slices.DeleteFunc(passedOver, func(w weight) bool { return w.Condemned == 0 })
}

// withDependents adds to chosen the packs that depend on them, which must go first.
func withDependents(r kv.Reader, chosen []weight) []weight {
	taken := map[packtable.Number]bool{}
	for _, w := range chosen {
		taken[w.Pack] = true
	}
	for i := range chosen {
		for n := range packtable.Dependents(r, chosen[i].Pack) {
			if !taken[n] {
				taken[n] = true
				chosen = append(chosen, weightOf(packtable.Get(r, n)))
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

func numbersOf(packs []weight) []packtable.Number {
	numbers := make([]packtable.Number, len(packs))
	for i, w := range packs {
		numbers[i] = w.Pack
	}
	return numbers
}
