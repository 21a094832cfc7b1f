package packtable

import (
	"context"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Dependency says that a pack's patches have bases in another, which holds only blocks.
//
// Every pack that is depended on is in the table: no command adds a pack that depends
// on a missing one, or removes one that is depended on. So a patch's bases are
// stored for as long as it is, whatever collection decides.
type Dependency struct {
	_    struct{} `cbor:",toarray"`
	Pack Number
	// Bytes is how much the patches copy from it, before compression.
	Bytes uint32
}

// Depending is a pack with its Dependencies, which its own encoding leaves out.
type Depending struct {
	Pack         Pack
	Dependencies []Dependency `cbor:"Leans"` // as the first release's log has it
}

// Enter proposes Add or AddDepending, whichever suits the pack.
func Enter(ctx context.Context, g *consensus.Group, p *Pack) (*Pack, error) {
	if p.Dependencies == nil {
		return Add.Propose(ctx, g, p)
	}
	return AddDepending.Propose(ctx, g, &Depending{*p, p.Dependencies})
}

func (e *edit) addDepending(req *Depending) (*Pack, error) {
	req.Pack.Dependencies = req.Dependencies
	return e.add(&req.Pack)
}

// addDependencies records what a new pack, which is to have the number n, depends on.
func (e *edit) addDependencies(p *Pack, n Number) error {
	for _, l := range p.Dependencies {
		if base := Get(e.tx, l.Pack); base == nil || base.Condemned != 0 || base.Dependencies != nil {
			return rpc.Errorf(rpc.Conflict, "pack %s can't depend on pack %d", p.ID, l.Pack)
		}
	}
	for _, l := range p.Dependencies {
		e.tx.Set(key(kindDependent, l.Pack, n), nil)
	}
	return nil
}

// WithBases returns some packs and those on which they depend, but for any that have left the table.
func WithBases(r kv.Reader, numbers []Number) (packs []*Pack) {
	numbers, seen := slices.Clone(numbers), map[Number]bool{}
	for i := 0; i < len(numbers); i++ {
		if seen[numbers[i]] {
			continue
		}
		seen[numbers[i]] = true
		if p := Get(r, numbers[i]); p != nil {
			packs = append(packs, p)
			for _, base := range p.Dependencies {
				numbers = append(numbers, base.Pack)
			}
		}
	}
	return packs
}

// Dependents yields the packs that depend on pack n, in order.
func Dependents(r kv.Reader, n Number) iter.Seq[Number] {
	return func(yield func(Number) bool) {
		for k := range kv.Prefix(r, key(kindDependent, n)) {
			if !yield(lastNumber(k)) {
				return
			}
		}
	}
}

// LastDependent returns the newest pack that depends on pack n, or zero if none does.
func LastDependent(r kv.Reader, n Number) Number {
	for k := range r.ScanBack(key(kindDependent, n), key(kindDependent, n+1)) {
		return lastNumber(k)
	}
	return 0
}

// LastDependents returns LastDependent for those of the packs from first to last that have any.
func LastDependents(r kv.Reader, first, last Number) map[Number]Number {
	found := map[Number]Number{}
	for k := range r.Scan(key(kindDependent, first), key(kindDependent, last+1)) {
		found[lastNumber(k[:len(k)-8])] = lastNumber(k)
	}
	return found
}
