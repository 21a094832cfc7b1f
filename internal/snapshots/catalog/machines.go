package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
)

// Leftovers returns what superseded machines must record of the snapshots that no
// other site in contact lists, or nil. A silent site may have been destroyed.
// Those in the trash count until the members have released them. It reads every snapshot.
func (lg *Log) Leftovers(r kv.Reader, inContact Counted) *machines.Succession {
	if !ledger.Superseded(r) {
		return nil
	}
	onlyHere := func(yield func(record.ID) bool) {
		for e := range lg.snapshots.Roots(r) {
			if e.Listed() && (!e.Expired() || e.Undeletable) && !inContact.AnyBesides(lg.Site, e.Sites) && !yield(e.ID) {
				return
			}
		}
	}
	limit := lg.limits.batch
	if !inContact.AnyBesides(lg.Site, lg.Mesh.Placement(r).AllKeepers()) {
		limit = 0 // They would offer every snapshot, and to nobody.
	}
	return machines.Offer(r, onlyHere, limit)
}

// Succeed records a Succession, as the command at that position.
func (lg *Log) Succeed(tx kv.Tx, s *machines.Succession, position uint64) {
	if s.Reopen {
		lg.Continue(tx, position)
	}
	u := lg.begin(tx)
	if resumed := s.Apply(tx, &u.State, lg.Site); resumed != nil {
		u.resume(resumed)
	}
	for _, setting := range s.Settings {
		u.append(record.Body{Setting: &setting})
	}
	u.finish()
}

// resume has the machines speak for the site again. They correct what others have said meanwhile.
func (u *update) resume(resumed *record.Setting) {
	for k, v := range table.Snapshots.Key().All(u.tx) {
		if s := decodeStored(table.LastID(k), v); s.claim(u.Site).Listed != s.Listed {
			u.restate = append(u.restate, s.id)
		}
	}
	u.append(record.Body{Setting: resumed})
	u.acknowledge = true
}
