package packtable

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Damage records a pack that lost more than parity could restore. It is kept
// until the listed snapshots have been audited for the loss.
type Damage struct {
	Pack pack.ID
	At   consensus.Position
	// Lost counts the chunks that could not be salvaged.
	Lost uint32
	// Tracked says that only hosts for which UsesAny holds can have lost them.
	Tracked bool `cbor:",omitempty"`
}

// Damaged yields the damage that has not been audited.
func Damaged(r kv.Reader) iter.Seq[Damage] {
	return func(yield func(Damage) bool) {
		for _, value := range kv.Prefix(r, key(kindDamage)) {
			if !yield(kv.Decode[Damage](value)) {
				return
			}
		}
	}
}

func missKey(root chunk.Name) []byte { return append(key(kindMiss), root[:]...) }

// HasMiss reports whether a miss in that tree awaits its audit.
func HasMiss(r kv.Reader, root chunk.Name) bool { return has(r, missKey(root)) }

// Misses returns the roots of the trees in which reads have missed a chunk, and that await their audit.
func Misses(r kv.Reader) map[chunk.Name]bool {
	roots := map[chunk.Name]bool{}
	for k := range kv.Prefix(r, key(kindMiss)) {
		roots[chunk.Name(k[len(k)-chunk.NameSize:])] = true
	}
	return roots
}

// ErrMissed refuses a drop on a verdict that is older than a miss, until the audit has shown that nothing is lost.
var ErrMissed = rpc.Errorf(rpc.Conflict, "a read has missed a chunk since the chunks were marked, and the site has yet to audit that")

// LastMiss returns the position of the last miss that awaits its audit, or zero.
func LastMiss(r kv.Reader) (at consensus.Position) {
	for _, value := range kv.Prefix(r, key(kindMiss)) {
		at = max(at, kv.Decode[Damage](value).At)
	}
	return at
}

func (e *edit) miss(root *chunk.Name) (*rpc.Empty, error) {
	if root.IsZero() { // An audit has found a loss that no damaged pack explains.
		e.voidVerdicts()
	}
	if !HasMiss(e.tx, *root) {
		e.Unaudited++
	}
	e.Disturbed = e.at
	kv.Store(e.tx, missKey(*root), Damage{At: e.at})
	return &rpc.Empty{}, nil
}

func (e *edit) audited(upTo *consensus.Position) (*rpc.Empty, error) {
	for _, kind := range []byte{kindDamage, kindMiss} {
		for k, value := range kv.Prefix(e.tx, key(kind)) {
			if kv.Decode[Damage](value).At <= *upTo {
				e.tx.Delete(k)
				e.Unaudited--
			}
		}
	}
	return &rpc.Empty{}, nil
}
