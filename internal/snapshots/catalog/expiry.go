package catalog

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// loadAll returns the snapshots, each once, or an error if any is unknown.
func loadAll(r kv.Reader, ids []record.ID) ([]*stored, error) {
	var all []*stored
	for _, id := range with(ids) {
		s := load(r, id)
		if s == nil {
			return nil, rpc.Errorf(rpc.NotFound, "no snapshot %s: it never existed, or it has been freed", id.Short())
		}
		all = append(all, s)
	}
	return all, nil
}

// ErrHeld returns the refusal to forget a snapshot that is held.
func ErrHeld(id record.ID) error {
	return rpc.Errorf(rpc.Conflict, "snapshot %s is held: run `meshvault hold --remove %[1]s` first", id.Short())
}

// Forget puts snapshots in the trash, at every site. It refuses them all if one
// is held or locked, and passes over any that has been freed.
func (lv *Lives) Forget(tx kv.Tx, ids ...record.ID) error {
	return lv.ForgetKnowing(tx, ledger.Vector(tx), ids)
}

// ForgetKnowing is Forget by a site that held the records in knew.
func (lv *Lives) ForgetKnowing(tx kv.Tx, knew record.Vector, ids []record.ID) error {
	var expiries []record.Expiry
	for _, id := range with(ids) {
		s := load(tx, id)
		if s == nil {
			continue
		}
		if err := new(lv.viewer(tx).entry(s)).CheckUnlocked(); err != nil {
			return err
		}
		if s.held() {
			return ErrHeld(id)
		}
		if err := lv.viewer(tx).mayForget(s); err != nil {
			return err
		}
		for _, l := range s.Lives {
			if !slices.Contains(l.Successors, record.ID{}) {
				expiries = append(expiries, record.Expiry{Life: l.Born})
			}
		}
	}
	lv.expire(tx, knew, expiries)
	return nil
}

// Displacement is a retention policy's decision: a snapshot gives way to a descendant.
type Displacement struct{ ID, Successor record.ID }

// DisplaceKnowing expires snapshots on behalf of a policy that has gone by the records in a vector, and returns
// how many. It passes over any that is held, locked or expired, or whose successor is not visible, unless this site is full.
func (lv *Lives) DisplaceKnowing(tx kv.Tx, knew record.Vector, displacements []Displacement) int {
	return lv.displace(tx, knew, displacements, nil)
}

func (lv *Lives) displace(tx kv.Tx, knew record.Vector, displacements []Displacement, ages map[record.ID]uint32) int {
	var expiries []record.Expiry
	n, view := 0, lv.viewer(tx)
	for _, d := range displacements {
		s, successor := load(tx, d.ID), load(tx, d.Successor)
		if s == nil || s.held() || locked(tx, s) || s.expired() ||
			successor == nil || !view.mayBeSuccessor(successor) || !successor.follows(s) {
			continue
		}
		n++
		for _, l := range s.Lives {
			if !l.expired() {
				expiries = append(expiries, record.Expiry{Life: l.Born, Successor: d.Successor, Age: ages[d.ID]})
			}
		}
	}
	lv.expire(tx, knew, expiries)
	return n
}

func (lv *Lives) expire(tx kv.Tx, knew record.Vector, expiries []record.Expiry) {
	u := lv.log.begin(tx)
	appendBatches(u, expiries, func(batch []record.Expiry) record.Body { return record.Body{Expire: batch, Knew: knew} })
	u.finish()
}

func (u *update) applyExpire(r *record.Record) {
	for _, e := range r.Body.Expire {
		u.changeLife(e.Life, func(s *stored, l *life) {
			if l.Held {
				return
			}
			if !s.expired() {
				u.defendCovers(s, r)
			}
			byLimit := e.Aged && (aged(u.tx, s, l) || !slices.Contains(l.Successors, record.ID{})) // An operator's word stands, whichever came first.
			if l.Successors = with(l.Successors, e.Successor); byLimit {
				u.noteAgedOut(s)
			}
			if e.Successor.IsZero() && !e.Aged {
				u.dropPolicyExpiry(s, e.Life)
			}
			switch {
			case len(r.Body.Knew) == 0:
			case e.Successor.IsZero():
				if u.noteForget(r, s, e.Life); byLimit {
					u.notePolicyExpiry(r, s, e)
				}
			case !slices.Contains(l.Successors, record.ID{}):
				u.notePolicyExpiry(r, s, e)
			}
		})
	}
}

// Undelete takes snapshots out of the trash, at every site. It wins over every
// expiry that was made without knowing of it.
func (lv *Lives) Undelete(tx kv.Tx, ids ...record.ID) error {
	return lv.revive(tx, ids, !lv.old.ReviveOnlySynced, func(u *update, s *stored) { u.giveLife(s, false) })
}

// revive gives each snapshot a new life. That is safe only on the strength of a
// life that this site has not released: no site can free that one before it
// has this site's release, which will come after the new life in the log.
//
// A site that is not synced may have forgotten a release, so it must hear from every member first.
// With ownCopies it need not, for snapshots that it can supply. For those it may also use a life from which it is barred.
func (lv *Lives) revive(tx kv.Tx, ids []record.ID, ownCopies bool, give func(*update, *stored)) error {
	all, err := loadAll(tx, ids)
	if err != nil {
		return err
	}
	u := lv.log.begin(tx)
	var excused []string
	if ownCopies && canSupply(tx, all) {
		excused = u.agreement().Members()
	}
	if err := u.mayPromise(excused); err != nil {
		return err
	}
	for _, s := range all {
		switch onlyBarred := ownCopies && !s.releasedBy(lv.Site); {
		case u.mayRevive(s) || !lv.obeys(ruleNoRevivalAfterRelease):
		case onlyBarred && canSupply(tx, []*stored{s}):
		case onlyBarred:
			return rpc.Errorf(rpc.Conflict, "site %s was added or rebuilt after another site had let snapshot %s go, "+
				"and can undelete it only once it has all of it; a site that is rebuilding fetches its trash again", lv.Site, s.id.Short())
		default:
			return rpc.Errorf(rpc.Conflict, "site %s has released snapshot %s for good: %s", lv.Site, s.id.Short(), u.whereToRevive(s))
		}
	}
	for _, s := range all {
		// A snapshot that looks safe gets a new life all the same, since another
		// site may be expiring it, or removing its hold.
		give(u, s)
	}
	u.finish()
	return nil
}

func (u *update) giveLife(s *stored, hold bool) {
	u.append(record.Body{Revive: &record.Revive{Snapshot: s.Encoded, Hold: hold}})
}

// canSupply reports whether this site knows of no gap in its catalog, and has the whole of the snapshots.
// A new life is then as good as a commit: a site that has freed the snapshot fetches it from here.
func canSupply(r kv.Reader, all []*stored) bool {
	b := table.LoadRebuild(r)
	return (b == nil || b.Stage == table.Fetching) && !slices.ContainsFunc(all, func(s *stored) bool { return !s.Listed })
}

func (u *update) whereToRevive(s *stored) string {
	sites := slices.DeleteFunc(u.agreement().Members(), func(site string) bool { return site == u.Site || s.releasedBy(site) })
	if len(sites) == 0 {
		return "so has every other site"
	}
	return "it may still be in the trash at " + strings.Join(sites, ", ") + " (use --site)"
}

func (u *update) applyRevive(r *record.Record) {
	if s := u.beginLife(r, r.Body.Revive.Snapshot, r.Body.Revive.Hold); s != nil {
		u.applyLock(s, r.Body.Lock)
		u.dropSettledCovers(s)
		wasInTrash := s.counted.Visible+s.counted.Pending+s.counted.Elsewhere == 0 && kv.Format(u.tx) >= 5
		if wasInTrash || !r.Body.Revive.Hold && r.Body.Lock == nil {
			s.Undeleted = max(u.State.Elapsed, 1)
		}
		// A site that has freed the snapshot, or was rebuilt since, has forgotten who lists it. But of one that has only yet to
		// arrive, this site has no claim to repeat or correct, and its word that it lacks it would read as a loss.
		if known := s.counted != (Counts{}); !known || s.claim(u.Site).Site != "" || kv.Format(u.tx) < 6 {
			u.restate = append(u.restate, s.id)
		}
		u.revived = append(u.revived, s.id)
		u.save(s)
		u.adopt(s)
	}
}
