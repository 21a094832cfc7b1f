package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
)

// Successors is what a site's new machines have told its superseded ones: which of KeptHere they list. It is nil if they have not answered.
type Successors map[record.ID]bool

// uncopied yields the snapshots that these machines list, and no other site in contact. A silent site may have been destroyed.
// Those in the trash count until the members have released them. It reads every snapshot.
func (lg *Log) uncopied(r kv.Reader, inContact Counted) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for e := range lg.snapshots.Roots(r) {
			if e.Listed() && (!e.Expired() || e.Undeletable) && !inContact.AnyBesides(lg.Site, e.Sites) && !yield(e) {
				return
			}
		}
	}
}

// KeptHere returns the uncopied snapshots of superseded machines that the rules have this site keep, so that perhaps no other
// site fetches them. The catalog can't tell the new machines' copy from the old ones', so those must be asked.
func (lg *Log) KeptHere(r kv.Reader, inContact Counted) (ids []record.ID) {
	if !ledger.Superseded(r) || !Ruled(r) {
		return nil
	}
	placed := readShares(r, true)
	for e := range lg.uncopied(r, inContact) {
		if placed.keeps(lg.Site, e.Snapshot.Host) {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Leftovers returns what superseded machines must record of the snapshots that only they may have, or nil.
func (lg *Log) Leftovers(r kv.Reader, inContact Counted, successors Successors) *machines.Succession {
	if !ledger.Superseded(r) {
		return nil
	}
	placed := readShares(r, Ruled(r))
	onlyHere := func(yield func(record.ID) bool) {
		for e := range lg.uncopied(r, inContact) {
			// Where there is another keeper, the machines wait for its copy too.
			handedOver := successors[e.ID] && len(placed.of(e.Snapshot.Host).Keepers) == 1
			if !handedOver && !yield(e.ID) {
				return
			}
		}
	}
	limit := lg.limits.batch
	if successors == nil && !inContact.AnyBesides(lg.Site, lg.Mesh.Placement(r).AllKeepers()) {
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
