package tree

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// relocked returns v after a write that sets one part of its lock, or all of it, as another version has it.
//
// The old lives lose that part. A new hold or retention begins a life, which a site that removes the version meanwhile has not
// seen, and which therefore survives. Lifting one begins none, and ends the lives that were only for it.
func (v *version) relocked(write record.Dot, part bucket.LockPart, as *bucket.Version) *version {
	added := livesOf(write, as.Null, as.Lock)[0]
	if part == bucket.WholeLock || v.Outranked { // Clients know an outranked version by its own ID, which must outlast its lock.
		return v.with([]life{added})
	}
	added.ForLock = true
	lives := []life{added.keeping(part == bucket.HoldPart, part == bucket.RetentionPart)}
	lives = slices.DeleteFunc(lives, life.lifted)
	for _, l := range v.Lives {
		lives = append(lives, l.keeping(part != bucket.HoldPart, part != bucket.RetentionPart))
	}
	// A version that locks have brought back keeps all its lives, since another site may be lifting the lock that is left.
	if len(lives) > len(v.Lives) || slices.ContainsFunc(lives, func(l life) bool { return !l.ForLock }) {
		lives = slices.DeleteFunc(lives, life.lifted)
	}
	slices.SortFunc(lives, func(a, b life) int { return compareDots(a.Born, b.Born) })
	return v.with(lives)
}

// lifted reports whether a life has lost the lock for which it began.
func (l life) lifted() bool { return l.ForLock && !l.LegalHold && l.Mode == "" }

// keeping returns l with only some parts of its lock.
func (l life) keeping(hold, retention bool) life {
	if l.LegalHold = l.LegalHold && hold; !retention {
		l.Mode, l.Seconds, l.Nanos, l.Length = "", 0, 0, 0
	}
	return l
}

// mergeLives returns the surviving lives, without the parts of their locks that either side has taken from them.
func mergeLives(sides [2][]life, seen [2]record.Vector) []life {
	lives := surviving(sides, seen, life.born)
	for _, theirs := range sides[1] {
		if i := slices.IndexFunc(lives, func(l life) bool { return l.Born == theirs.Born }); i >= 0 {
			lives[i] = lives[i].keeping(theirs.LegalHold, theirs.Mode != "")
		}
	}
	return lives
}
