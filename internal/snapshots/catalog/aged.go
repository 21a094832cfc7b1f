package catalog

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// An age limit expires a snapshot without a successor, as an operator does. But the expiry rests on
// the policies, so it has a row in table.PolicyExpiries, and is doubted like any other policy's.

// EndKnowing expires snapshots on behalf of an age limit that has gone by the records in a vector.
// It passes over any that is held, locked or expired, and over seals.
func (lv *Lives) EndKnowing(tx kv.Tx, knew record.Vector, ids []record.ID) {
	lv.endAged(tx, knew, ids, nil)
}

func (lv *Lives) endAged(tx kv.Tx, knew record.Vector, ids []record.ID, ages map[record.ID]uint32) {
	var expiries []record.Expiry
	for _, id := range ids {
		s := load(tx, id)
		if s == nil || s.held() || locked(tx, s) || s.isSeal() {
			continue
		}
		for _, l := range s.Lives {
			if !l.expired() {
				expiries = append(expiries, record.Expiry{Life: l.Born, Aged: true, Age: ages[id]})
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

// Outlived is the word of a site that has expired a snapshot which was past its limits.
type Outlived struct {
	// Age is what both that site's date and its running time said.
	Age time.Duration
	// Knew has the limits that it went by.
	Knew record.Vector
}

// Outlived returns that for those of the snapshots that a policy has expired when they were past their limits.
func (rt *Retrials) Outlived(r kv.Reader, ids []record.ID) map[record.ID]Outlived {
	lives, records := map[record.Dot]record.ID{}, map[record.Dot]bool{}
	for _, id := range ids {
		for k, at := range table.PolicyExpiries.Key().ID(id).All(r) {
			lives[table.LastDot(k)], records[kv.Decode[record.Dot](at)] = id, true
		}
	}
	all := map[record.ID]Outlived{}
	for at := range records {
		for expiry := range ledger.Within(r, record.Span{Log: at.Log, From: at.Seq, To: at.Seq}) {
			for _, e := range expiry.Body.Expire {
				if id, asked := lives[e.Life]; asked && time.Duration(e.Age)*time.Second > all[id].Age {
					all[id] = Outlived{time.Duration(e.Age) * time.Second, expiry.Body.Knew}
				}
			}
		}
	}
	return all
}
