package collect

import (
	"iter"

	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// A pack's level is its garbage in parts of levels. No pack reaches noLevel.
const levels, noLevel = 128, levels + 1

func levelOf(dead, size uint32) int { return int(uint64(dead) * levels / uint64(max(size, 1))) }

// terms say which packs a weighing counts.
type terms struct {
	Last packtable.Number
	// Horizon and Pinned are those of the run.
	Horizon, Pinned consensus.Position
	// CondemnedBy, unless zero, leaves out all packs but those that were condemned by then.
	CondemnedBy consensus.Position
	// Trash says that some chunks are marked for the trash alone.
	Trash bool
}

// claim is the plain bytes that live patches copy from a pack, now and once the trash has been freed.
type claim struct {
	_          struct{} `cbor:",toarray"`
	Pack       packtable.Number
	Now, Later uint64
}

// claims has the sum for each pack.
type claims map[packtable.Number]claim

func (all claims) add(c claim) {
	sum := all[c.Pack]
	all[c.Pack] = claim{Now: sum.Now + c.Now, Later: sum.Later + c.Later}
}

// claimsOf yields what a pack of patches needs of others.
func (t *terms) claimsOf(w weight) iter.Seq[claim] {
	share := func(w weight, bytes uint32) uint64 {
		if w.Unused {
			return 0
		}
		return 1 + uint64(bytes)*w.live()/uint64(w.Size)
	}
	return func(yield func(claim) bool) {
		for _, d := range w.Dependencies {
			if !w.Unused && !yield(claim{Pack: d.Pack, Now: share(w, d.Bytes), Later: share(w.withoutTrash(), d.Bytes)}) {
				return
			}
		}
	}
}

// discounted takes off a pack's garbage what the patches that claim so much of it would
// grow by if it were emptied, since they would then be stored whole.
func (w weight) discounted(claim uint64) weight {
	if claim > 0 {
		growth := float64(claim) * float64(w.Size) / float64(w.Plain)
		w.Dead, w.Unused, w.growth = uint32(max(0, float64(w.Dead)-growth)), false, uint64(growth)
	}
	return w
}

// findings are the sums of a weighing.
type findings struct {
	// Later is the census of a collection after the trash has been freed.
	Now, Later census
	// Deferred is the garbage past the horizon.
	Deferred uint64
}

func (f *findings) merge(more *findings) {
	f.Now.merge(&more.Now)
	f.Later.merge(&more.Later)
	f.Deferred += more.Deferred
}

// account adds a pack to the findings, and reports whether it is a candidate. It is none if it, or one that
// depends on it, is past the horizon. Interrupted work has no use for duplicates.
func (t *terms) account(r kv.Reader, w weight, claimed claim, f *findings) (candidate, bool) {
	if t.Trash {
		f.Later.add(w.withoutTrash().discounted(claimed.Later))
	}
	w = w.discounted(claimed.Now)
	if t.CondemnedBy != 0 {
		return w.candidate(), w.Condemned != 0 && w.Condemned <= t.CondemnedBy
	}
	if w.lastDependent != 0 {
		w.Added = packtable.Get(r, w.lastDependent).Added
	}
	if w.Added <= t.Horizon || w.Condemned != 0 || w.referenced && w.Dead > 0 && w.lastDependent == 0 && w.Added <= t.Pinned {
		f.Now.add(w)
		return w.candidate(), w.candidate().reaches(0)
	}
	if w.Dead > 0 {
		f.Deferred += w.garbage()
	}
	return candidate{}, false
}

// census is what the choice must know of all packs, in a size that does not grow with them.
type census struct {
	Live, Waste uint64
	// Garbage is what the waste takes on all disks, and Beside the live data in the packs that have any.
	Garbage, Beside uint64
	// Wastes has the waste at each level. Trash has what the trash takes there on all disks, and
	// at the top level also what it takes in the packs that are merged whatever their level.
	Wastes, Trash [levels + 1]uint64
}

func (c *census) add(w weight) {
	c.Live, c.Waste = c.Live+w.live(), c.Waste+uint64(w.Dead)
	if w.Dead == 0 {
		return
	}
	c.Beside, c.Garbage = c.Beside+w.live(), c.Garbage+w.garbage()
	level := levelOf(w.Dead, w.Size)
	if c.Wastes[level] += uint64(w.Dead); w.mergeable() {
		level = levels
	}
	c.Trash[level] += w.onDisks(min(w.Dead, w.trash))
}

func (c *census) merge(more *census) {
	c.Live, c.Waste, c.Garbage, c.Beside = c.Live+more.Live, c.Waste+more.Waste, c.Garbage+more.Garbage, c.Beside+more.Beside
	for level := range c.Wastes {
		c.Wastes[level] += more.Wastes[level]
		c.Trash[level] += more.Trash[level]
	}
}

// allowed returns how much garbage may stay, given that as a percentage of the live data.
func (c *census) allowed(percent uint64, busy bool) uint64 {
	if !busy && miniature.Enlarge(c.Beside) <= cheapCopy {
		return 0
	}
	return c.Live * percent / 100
}

// lowest returns the lowest level at which packs must be emptied to leave no more waste than
// is allowed, and about how much of the trash's bytes they hold. A pack that is half garbage always goes.
func (c *census) lowest(allowed uint64) (level int, trash uint64) {
	waste := c.Waste
	for level = noLevel; level > 0 && (level > levels/2 || waste > allowed); {
		level--
		share := 1.0
		if level < levels/2 {
			share = min(float64(waste-allowed)/float64(max(c.Wastes[level], 1)), 1)
		}
		waste, trash = waste-c.Wastes[level], trash+uint64(share*float64(c.Trash[level]))
	}
	return level, trash
}
