package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// KeepsRemains reports whether this site has withdrawn a snapshot, and keeps what is left of it.
func (sn *Snapshots) KeepsRemains(r kv.Reader, id record.ID) bool {
	_, said := r.Get(damageKey(id, sn.viewer(r).Site))
	return said
}

// AwaitsRest reports whether this site has withdrawn a snapshot, and has not said that the rest won't return.
func (sn *Snapshots) AwaitsRest(r kv.Reader, id record.ID) bool {
	forGood, said := r.Get(damageKey(id, sn.Site))
	return said && len(forGood) == 0
}

// StopAwaiting tells the other sites that the missing data of some withdrawn snapshots won't return. It skips those for which AwaitsRest is false.
func (ls *Listings) StopAwaiting(tx kv.Tx, ids ...record.ID) {
	u := ls.log.begin(tx)
	ids = slices.DeleteFunc(changing(tx, ids, true), func(id record.ID) bool { return !ls.snapshots.AwaitsRest(tx, id) })
	appendBatches(u, ids, func(batch []record.ID) record.Body { return record.Body{Unlisted: batch, Damaged: true, ForGood: true} })
	u.finish()
}
