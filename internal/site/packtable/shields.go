package packtable

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Collection can't mark a snapshot whose manifest is lost, so it leaves alone the packs that may hold its chunks.
// Those chunks then stay where they are. The snapshot's shield is the last pack of that time: it needs no later one.
// A loss, or the return of a lost pack, does move chunks, and so extends every shield over the present packs.

// Shielding raises shields over all present packs, and ends others.
type Shielding struct{ Raise, End []record.ID }

func shieldKey(id record.ID) []byte { return append(key(kindShield), id[:]...) }

// Shield applies a Shielding.
var Shield = consensus.Command[Shielding, rpc.Empty]{Kind: "pack.shield", Format: 5, Apply: func(tx kv.Tx, at consensus.Position, s *Shielding) (*rpc.Empty, error) {
	for _, id := range s.End {
		tx.Delete(shieldKey(id))
	}
	RaiseShields(tx, at, s.Raise)
	return &rpc.Empty{}, nil
}}

// RaiseShields shields snapshots from now on. It voids the verdicts, whose sweep would move chunks from under the shields.
func RaiseShields(tx kv.Tx, at consensus.Position, ids []record.ID) {
	for _, id := range ids {
		kv.Store(tx, shieldKey(id), Summarize(tx).Last)
	}
	if len(ids) > 0 {
		kv.Store(tx, key(kindLoss), at)
	}
}

// Shields returns the last pack under each snapshot's shield.
func Shields(r kv.Reader) map[record.ID]Number {
	least, _ := kv.Load[Number](r, key(kindExtended))
	all := map[record.ID]Number{}
	for k, last := range kv.Prefix(r, key(kindShield)) {
		all[record.ID(k[len(key(kindShield)):])] = max(kv.Decode[Number](last), least)
	}
	return all
}

// extendShields also voids the verdicts that rest on the shields, if there are any.
func (e *edit) extendShields() {
	for range kv.Prefix(e.tx, key(kindShield)) {
		kv.Store(e.tx, key(kindExtended), e.Last)
		kv.Store(e.tx, key(kindLoss), e.at)
		return
	}
}

// MayHoldChunksOf reports whether pack n may hold a chunk of a snapshot that can't be marked. It is given the last pack
// that can, for each Traceable host, and anywhere for all other hosts. A pack without users may hold what was fetched to mend a snapshot.
func MayHoldChunksOf(r kv.Reader, last map[Host]Number, anywhere, n Number) bool {
	used := false
	for k := range kv.Prefix(r, key(kindUser, n)) {
		if used = true; n <= last[lastNumber(k)] {
			return true
		}
	}
	if usedByAll(r, n) {
		for _, bound := range last {
			anywhere = max(anywhere, bound)
		}
	}
	return !used || n <= anywhere
}
