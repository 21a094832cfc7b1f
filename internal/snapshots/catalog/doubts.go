package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Retrials finds the expiries whose reasons may have gone, and confirms them or brings their snapshots back.
type Retrials struct {
	*rules
	snapshots *Snapshots
	log       *Log
	lives     *Lives
	tallies   *Tallies
}

// A policy's expiry rests on the policies, and on its successor. If another site changed either, and neither
// site knew what the other did, the expiry is in doubt. A site does not release it until it has judged it again.
// Each such record says what its author knew, so a site finds the doubt whichever of the two arrives first.

// lifeKey returns the key of a life in table.PolicyExpiries, Doubts or Forgets.
func lifeKey(t table.Table, s *stored, born record.Dot) table.Key { return t.Key().ID(s.id).Dot(born) }

func idOfLifeKey(k []byte) record.ID { return record.ID(k[2:]) }

func doubted(r kv.Reader, s *stored, l *life) bool {
	_, is := r.Get(lifeKey(table.Doubts, s, l.Born))
	return is
}

func (u *update) doubt(life []byte) {
	kv.Store(u.tx, table.Doubts.Rekey(life), &u.Arrived)
}

// notePolicyExpiry keeps the position of a policy's expiry, and doubts it if its successor has gone, or its author had missed a change of the policies.
func (u *update) notePolicyExpiry(r *record.Record, s *stored, e record.Expiry) {
	life := lifeKey(table.PolicyExpiries, s, e.Life)
	if _, earlier := u.tx.Get(life); !earlier {
		kv.Store(u.tx, life, &r.At)
	}
	successor := load(u.tx, e.Successor)
	// Only a retired site is not waited for before a successor is freed.
	if successor == nil && u.retired(r.Site) || successor != nil && successor.expired() || missesChange(u.tx, r.Body.Knew) {
		u.doubt(life)
	}
}

// missesChange reports whether this site has a change of the policies that a vector lacks.
func missesChange(r kv.Reader, knew record.Vector) bool {
	for _, last := range table.PolicyChanges.Key().All(r) {
		if !knew.Has(kv.Decode[record.Dot](last)) {
			return true
		}
	}
	return false
}

// noteChange keeps the position of a change of the policies, and doubts the expiries that its author had not heard of.
func (u *update) noteChange(r *record.Record) {
	kv.Store(u.tx, table.PolicyChanges.Key().Log(r.At.Log), &r.At)
	u.doubtUnheard(table.PolicyExpiries.Key(), r.Body.Knew)
	u.acknowledge = u.acknowledge || kv.Format(u.tx) >= 5 // It tells the other sites which commits knew of a policy's lock.
	if u.retired(r.Site) {
		u.exposeAll()
	}
}

// noteForget doubts the expiries that count on a snapshot, if the operator who forgot it had not heard of them.
func (u *update) noteForget(r *record.Record, successor *stored, born record.Dot) {
	if r.Site == u.Site {
		kv.Store(u.tx, lifeKey(table.Forgets, successor, born), &r.At)
		u.exposeParents(successor)
	}
	for _, displaced := range table.Take(table.DisplaceIndex.Key().ID(successor.id).All(u.tx), -1) {
		u.doubtUnheard(table.PolicyExpiries.Key().ID(table.LastID(displaced.Key)), r.Body.Knew)
	}
}

func (u *update) dropForget(s *stored, born record.Dot) {
	life := lifeKey(table.Forgets, s, born)
	if _, exists := u.tx.Get(life); exists {
		u.tx.Delete(life)
	}
}

func (u *update) doubtUnheard(expiries table.Key, knew record.Vector) {
	for _, expiry := range table.Take(expiries.All(u.tx), -1) {
		if !knew.Has(kv.Decode[record.Dot](expiry.Value)) {
			u.doubt(expiry.Key)
		}
	}
}

// dropPolicyExpiry is for a life that has gone, or that an operator has forgotten.
func (u *update) dropPolicyExpiry(s *stored, born record.Dot) {
	life := lifeKey(table.PolicyExpiries, s, born)
	if _, exists := u.tx.Get(life); exists {
		u.tx.Delete(life)
		u.tx.Delete(table.Doubts.Rekey(life))
	}
}

// InDoubt reports whether an expiry of a snapshot must be judged again.
func (rt *Retrials) InDoubt(r kv.Reader, id record.ID) bool {
	return len(table.Take(table.Doubts.Key().ID(id).All(r), 1)) > 0
}

// HasSuccessor reports whether a known snapshot has given way to one that is neither forgotten nor freed.
func (rt *Retrials) HasSuccessor(r kv.Reader, id record.ID) bool {
	return slices.ContainsFunc(load(r, id).policySuccessors(), func(id record.ID) bool {
		successor := load(r, id)
		return successor != nil && (!successor.expired() || len(successor.policySuccessors()) > 0)
	})
}

// Doubts returns the datasets of a batch of the snapshots that are InDoubt.
func (rt *Retrials) Doubts(r kv.Reader) (datasets []DatasetName) {
	for _, doubt := range table.Take(table.Doubts.Key().All(r), rt.limits.batch) {
		s := load(r, idOfLifeKey(doubt.Key))
		if name := jobOf(s).DatasetName; !slices.Contains(datasets, name) {
			datasets = append(datasets, name)
		}
	}
	return datasets
}

// Retrial is a new judgement of snapshots that were InDoubt.
type Retrial struct {
	// Version is that of the catalog on which it rests.
	Version uint64
	// Kept should not have expired, and Upheld should.
	Kept, Upheld []record.ID
}

// Resolve ends the doubts that a Retrial knew of, and undeletes what it keeps. Even a retired
// site does that, if it has the whole snapshot, since the members may have freed theirs.
func (rt *Retrials) Resolve(tx kv.Tx, retrial Retrial) error {
	if err := rt.Mesh.MaySpeak(tx); err != nil {
		return err
	}
	u, view := rt.log.begin(tx), rt.viewer(tx)
	fit := u.mayPromise(nil) == nil
	for _, id := range retrial.Kept {
		if s := load(tx, id); rt.InDoubt(tx, id) && s.expired() && (s.Listed || fit && u.mayRevive(s) && view.offers(s)) {
			u.giveLife(s, false)
		}
	}
	for _, id := range slices.Concat(retrial.Kept, retrial.Upheld) {
		for _, doubt := range table.Take(table.Doubts.Key().ID(id).All(tx), -1) {
			if kv.Decode[uint64](doubt.Value) <= retrial.Version {
				tx.Delete(doubt.Key)
			}
		}
	}
	u.finish()
	return nil
}
