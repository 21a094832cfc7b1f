package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// An age limit expires a snapshot without a successor, as an operator does. But the expiry rests on
// the policies, so it has a row in table.PolicyExpiries, and is doubted like any other policy's.

// EndKnowing expires snapshots on behalf of an age limit that has gone by the records in a vector.
// It passes over any that is held, locked or expired, and over seals.
func (lv *Lives) EndKnowing(tx kv.Tx, knew record.Vector, ids []record.ID) {
	var expiries []record.Expiry
	for _, id := range ids {
		s := load(tx, id)
		if s == nil || s.held() || locked(tx, s) || s.isSeal() {
			continue
		}
		for _, l := range s.Lives {
			if !l.expired() {
				expiries = append(expiries, record.Expiry{Life: l.Born, Aged: true})
			}
		}
	}
	if len(expiries) > 0 {
		lv.expire(tx, knew, expiries)
	}
}

// aged reports whether an age limit has expired a life, and no operator has.
func aged(r kv.Reader, s *stored, l *life) bool {
	if l.Abandoned || !slices.Contains(l.Successors, record.ID{}) {
		return false
	}
	_, byPolicy := r.Get(lifeKey(table.PolicyExpiries, s, l.Born))
	return byPolicy
}
