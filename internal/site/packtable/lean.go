package packtable

import (
	"context"
	"iter"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Lean says that a pack's patches have bases in another, which holds only blocks.
//
// Every pack that is leaned on is in the table: no command adds a pack that leans
// on a missing one, or removes one that is leaned on. So a patch's bases are
// stored for as long as it is, whatever collection decides.
type Lean struct {
	_    struct{} `cbor:",toarray"`
	Pack Number
	// Bytes is how much the patches copy from it, before compression.
	Bytes uint32
}

// Leaning is a pack with its Leans, which its own encoding leaves out.
type Leaning struct {
	Pack  Pack
	Leans []Lean
}

// Enter proposes Add or AddLeaning, whichever suits the pack.
func Enter(ctx context.Context, g *consensus.Group, p *Pack) (*Pack, error) {
	if p.Leans == nil {
		return Add.Propose(ctx, g, p)
	}
	return AddLeaning.Propose(ctx, g, &Leaning{*p, p.Leans})
}

func (e *edit) addLeaning(req *Leaning) (*Pack, error) {
	req.Pack.Leans = req.Leans
	return e.add(&req.Pack)
}

// lean records what a new pack, which is to have the number n, leans on.
func (e *edit) lean(p *Pack, n Number) error {
	for _, l := range p.Leans {
		if base := Get(e.tx, l.Pack); base == nil || base.Condemned != 0 || base.Leans != nil {
			return rpc.Errorf(rpc.Conflict, "pack %s can't lean on pack %d", p.ID, l.Pack)
		}
	}
	for _, l := range p.Leans {
		e.tx.Set(key(kindLeaner, l.Pack, n), nil)
	}
	return nil
}

// Leaners yields the packs that lean on pack n, in order.
func Leaners(r kv.Reader, n Number) iter.Seq[Number] {
	return func(yield func(Number) bool) {
		for k := range kv.Prefix(r, key(kindLeaner, n)) {
			if !yield(lastNumber(k)) {
				return
			}
		}
	}
}

// LastLeaner returns the newest pack that leans on pack n, or zero if none does.
func LastLeaner(r kv.Reader, n Number) Number {
	for k := range r.ScanBack(key(kindLeaner, n), key(kindLeaner, n+1)) {
		return lastNumber(k)
	}
	return 0
}

func (e *edit) store(p *Pack) {
	row := kv.Encode(p)
	if len(p.Leans) > 0 {
		row = append(row, kv.Encode(p.Leans)...)
	}
	e.tx.Set(key(kindPack, p.Number), row)
}

func decodeRow(row []byte) *Pack {
	p, rest := kv.DecodeFirst[*Pack](row)
	if len(rest) > 0 {
		p.Leans = kv.Decode[[]Lean](rest)
	}
	return p
}
